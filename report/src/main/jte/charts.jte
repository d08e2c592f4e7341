@import io.ledgerwatch.report.view.Chart
@import io.ledgerwatch.report.view.Page
@param Page page
!{var time = page.time();}
<p class="aside">
  <i class="swatch fault"></i>fault <i class="swatch pause"></i>load paused <i class="swatch outage"></i>the store's outage <i class="swatch alarm"></i>violation reported
  &middot; Time runs from the start of load. Where a point stands for many seconds, it shows the worst of them.
  @if(page.report().faultsApplied() > page.report().faults().size())
  Only ${page.report().faults().size()} of the faults are shaded, most of them the latest.
  @endif
</p>
<%-- The shading and the time axis are drawn once, and every chart uses them. --%>
<svg class="shared" aria-hidden="true"><defs><g id="time">
  @for(var event : page.events())
  <rect class="${event.kind()}" x="${time.x(event.fromMillis())}" y="${Chart.TOP}" width="${time.width(event.fromMillis(), event.toMillis())}" height="${Chart.BOTTOM - Chart.TOP}"/>
  @endfor
  @for(var label : page.faultLabels())
  <text x="${label.position()}" y="${Chart.TOP - 4}">${label.label()}</text>
  @endfor
  <path class="outage" d="${page.outageBar()}"/>
  @for(var violation : page.report().violations())
  <path class="alarm" d="M${time.x(page.reportedMillis(violation))} 0V${Chart.BOTTOM}"/>
  @endfor
  @for(var tick : time.ticks())
  <text x="${tick.position()}" y="${Chart.BOTTOM + 16}" text-anchor="middle">${tick.label()}</text>
  @endfor
</g></defs></svg>
@template.figures(charts = page.charts())
