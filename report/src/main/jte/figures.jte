@import io.ledgerwatch.report.view.Chart
@import java.util.List
@param List<Chart> charts
<div class="charts">
  @for(var chart : charts)
  <figure>
    <figcaption>
      <b>${chart.title()}</b>
      @if(chart.lines().size() > 1)
        @for(int i = 0; i < chart.lines().size(); i++)
      <span><i class="swatch line s${i % 4}"></i>${chart.lines().get(i).name()}</span>
        @endfor
      @endif
    </figcaption>
    <svg viewBox="0 0 ${Chart.RIGHT + 24} ${Chart.BOTTOM + 22}" role="img" aria-label="${chart.title()}">
      @for(var level : chart.levels())
      <path class="grid" d="M${Chart.LEFT} ${level.position()}H${Chart.RIGHT}"/>
      <text x="${Chart.LEFT - 6}" y="${level.position() + 4}" text-anchor="end">${level.label()}</text>
      @endfor
      <use href="#time"/>
      @for(int i = 0; i < chart.lines().size(); i++)
      <path class="series s${i % 4}" d="${chart.lines().get(i).path()}"/>
      @endfor
    </svg>
  </figure>
  @endfor
</div>
