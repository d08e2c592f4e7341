@import io.ledgerwatch.report.view.Page
@import io.ledgerwatch.report.Words
@import java.util.List
@param List<Page.Event> events
@param String none
@if(events.isEmpty())
<p class="aside">${none}</p>
@else
<table>
  <tr><th class="number">at</th><th class="number">for</th><th class="wide">what</th></tr>
  @for(var event : events)
  <tr>
    <td class="number">${Words.clock(event.fromMillis())}</td>
    <td class="number">${event.open() ? "not ended" : Words.span(event.toMillis() - event.fromMillis())}</td>
    <td><i class="swatch ${event.kind()}"></i>${event.text()}@if(!event.effect().isEmpty()) <span class="aside">&middot; ${event.effect()}</span>@endif</td>
  </tr>
  @endfor
</table>
@endif
