@import io.ledgerwatch.report.RunFigures
@import io.ledgerwatch.report.view.Chart
@import io.ledgerwatch.report.view.TrendPage
@import io.ledgerwatch.report.Words
@import java.util.List
@param TrendPage page
!{var nights = page.trend().nights(); var columns = List.of(RunFigures.RATE, RunFigures.MEDIAN, RunFigures.P99);}
<!doctype html>
<html lang="en">
<head>
@template.head(title = page.word() + ": " + page.headline())
</head>
<body>
<header class="${Words.name(page.tone())}">
  <p class="about">Ledgerwatch &middot; a trend</p>
  <h1><span id="verdict">${page.word()}</span> ${page.headline()}</h1>
  @for(var regression : page.regressions())
  <p class="missed">${regression}</p>
  @endfor
  @for(var text : page.news())
  <p class="aside">${text}</p>
  @endfor
</header>
<main>
@if(!page.comparisons().isEmpty())
<section id="comparisons">
  <h2>The last against the median of the others</h2>
  <div class="scroll"><table>
    <tr><th>figure</th><th class="number">last</th><th class="number">others</th><th class="number">resolution</th></tr>
    @for(var one : page.comparisons())
    <tr class="${one.regressed() ? "missed" : null}">
      <td class="name">${TrendPage.title(one.figure())}</td>
      @for(long value : List.of(one.last(), one.median(), one.resolution()))
      <td class="number">${TrendPage.value(one.figure(), value)}</td>
      @endfor
    </tr>
    @endfor
  </table></div>
  <p class="aside">A figure counts as worse if it is so by more than ${page.allowed()}, and by more than its resolution.</p>
</section>
@endif
@if(!page.charts().isEmpty())
<section>
  <h2>Night by night</h2>
  <p class="aside">The numbers are those of the table below, and the last is shaded. A campaign counts with the median of its runs.</p>
  <svg class="shared" aria-hidden="true"><defs><g id="time">
    <rect class="pause" x="${page.x(nights.size() - 1)}" y="${Chart.TOP}" width="${Chart.RIGHT - page.x(nights.size() - 1)}" height="${Chart.BOTTOM - Chart.TOP}"/>
    @for(var tick : page.ticks())
    <text x="${tick.position()}" y="${Chart.BOTTOM + 16}" text-anchor="middle">${tick.label()}</text>
    @endfor
  </g></defs></svg>
  @template.figures(charts = page.charts())
  @if(!page.harmless().isEmpty())
  <p class="aside name">No outage on: ${String.join("; ", page.harmless())}.</p>
  @endif
</section>
@endif
<section id="nights">
  <h2>The nights</h2>
  <div class="scroll"><table>
    <tr><th></th><th>folder</th><th>verdict</th><th class="number">longest outage</th>@for(var figure : columns)<th class="number">${TrendPage.title(figure)}</th>@endfor<th class="number">runs</th><th>began</th><th>releases</th></tr>
    @for(int i = nights.size() - 1; i >= 0; i--)
    !{var night = nights.get(i);}
    <tr>
      <td class="number">${i + 1}</td>
      <td class="name">${night.name()}</td>
      <td class="${Words.name(night.verdict())} toned">${Words.name(night.verdict())}</td>
      <td class="number">${TrendPage.longestOutage(night)}</td>
      @for(var figure : columns)
      <td class="number">${TrendPage.value(figure, night.figures().get(figure))}</td>
      @endfor
      <td class="number">${Words.count(night.runs())}</td>
      <td class="number">${night.startedAt() == null ? "-" : Words.time(night.startedAt()).substring(0, "yyyy-mm-dd".length())}</td>
      <td class="name">${String.join("; ", night.releases())}</td>
    </tr>
    @endfor
  </table></div>
</section>
</main>
</body>
</html>
