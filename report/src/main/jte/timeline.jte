@import io.ledgerwatch.report.view.Telling
@param Telling telling
<table class="timeline">
  @for(var row : telling.timeline())
  <tr class="is-${row.kind()}"><td class="number">${telling.time(row.atMillis())}</td><td>${row.who()}</td><td class="wide">${row.text()}</td></tr>
  @endfor
</table>
<p class="aside">
  Times are in UTC. The store is asked who leads about once a second.
  @if(telling.report().story().logLines().isEmpty())
  There are no log lines: the members logged none then, or this run did not start them.
  @else
  Log lines are a selection, without repeats, at the time when they were read; the evidence file has more.
  @endif
</p>
