@import io.ledgerwatch.report.view.Telling
@param Telling telling
@param String folder
<dl class="scope">
  @for(var line : telling.facts())
  <dt>${line.label()}</dt><dd>${line.text()}</dd>
  @endfor
  @if(!telling.files().isEmpty())
  <dt>files</dt>
  <dd class="files">
    @for(var file : telling.files())
    <a href="./${folder}${file}">${file}</a>
    @endfor
  </dd>
  @endif
</dl>
