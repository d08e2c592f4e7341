@import io.ledgerwatch.report.Report
@import io.ledgerwatch.report.view.Scope
@param Report report
<dl class="scope">
  @for(var line : Scope.of(report))
  <dt>${line.label()}</dt><dd>${line.text()}</dd>
  @endfor
  @for(var text : report.notChecked())
  <dt>not checked</dt><dd>${text}</dd>
  @endfor
  @for(var text : report.warnings())
  <dt>warning</dt><dd>${text}</dd>
  @endfor
</dl>
