@import io.ledgerwatch.report.Report
@import io.ledgerwatch.report.view.RecoveryText
@import io.ledgerwatch.report.Words
@param Report report
<section id="recovery">
  <h2>Outages and latency</h2>
  <dl class="scope">
    @for(var line : RecoveryText.lines(report))
    <dt>${line.label()}</dt><dd>${line.text()}</dd>
    @endfor
    @for(var objective : report.objectives())
    <dt>objective</dt><dd><span class="${objective.met() ? null : "missed"}">${RecoveryText.of(objective)}</span></dd>
    @endfor
  </dl>
  @if(!report.recovery().kinds().isEmpty())
  <div class="scroll"><table>
    <tr><th>kind of fault</th><th class="number">longest outage</th><th class="number">median outage</th><th class="number">times</th><th class="number">slowest recovery</th><th class="number">median latency</th><th class="number">99%</th><th class="number">slowest</th></tr>
    @for(var kind : report.recovery().kinds())
    <tr>
      <td class="name">${kind.kind()}</td>
      <td class="number">${RecoveryText.outage(kind.longestOutageMillis())}</td>
      <td class="number">${RecoveryText.outage(kind.medianOutageMillis())}</td>
      <td class="number">${Words.count(kind.faults())}</td>
      <td class="number">${RecoveryText.recovery(report, kind)}</td>
      @if(kind.latency() == null)
      <td class="number" colspan="3">no answer on record</td>
      @else
      <td class="number">${Words.micros(kind.latency().medianMicros())}</td>
      <td class="number">${Words.micros(kind.latency().p99Micros())}</td>
      <td class="number">${Words.micros(kind.latency().maxMicros())}</td>
      @endif
    </tr>
    @endfor
  </table></div>
  <p class="aside">Recovery runs from a fault's start until 90% of the earlier rate is back for good. The latency is that during the faults and their recovery.</p>
  @endif
</section>
