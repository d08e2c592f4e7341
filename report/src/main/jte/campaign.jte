@import io.ledgerwatch.audit.Verdict
@import io.ledgerwatch.report.view.CampaignPage
@import io.ledgerwatch.report.view.RunResult
@import io.ledgerwatch.report.Words
@param CampaignPage page
!{var progress = page.progress(); var headline = progress == null ? page.headline() : progress.headline();}
<!doctype html>
<html lang="en">
<head>
@template.head(title = headline)
@if(progress != null)
<meta http-equiv="refresh" content="10">
@endif
</head>
<body>
<header class="${Words.name(page.verdict())}">
  <p class="about">Ledgerwatch &middot; a campaign on ${page.store()} &middot; ${Words.count(page.results().stream().mapToLong(RunResult::verified).sum())} transfers verified &middot; elections: ${Words.count(page.results().stream().mapToLong(RunResult::elections).sum())}
    @if(progress != null)
    &middot; <b>not final: last written ${Words.time(progress.updatedAt())}</b>
    @endif
  </p>
  <h1><span id="verdict">${progress == null || page.verdict() == Verdict.FAIL ? page.verdict().name() : "RUNNING"}</span> ${headline}</h1>
  @if(page.losses().isPresent())
  <p class="lead" id="losses">${page.losses().orElseThrow()}</p>
  @endif
  @if(progress != null)
  <progress max="${progress.seeds()}" value="${progress.done()}"></progress>
  <dl class="scope" id="progress">
    <dt>ends</dt><dd>${progress.ending()}</dd>
    @for(var run : progress.running())
    <dt><a href="${run.name()}/report.html">${run.name()}</a></dt><dd>${run.stage()}</dd>
    @endfor
  </dl>
  @endif
</header>
<main>
@if(!page.lacks().isEmpty() && progress == null)
  <section id="lacks">
    <h2>What the campaign lacks</h2>
    <ul>
    @for(var lack : page.lacks())
      <li>${lack}</li>
    @endfor
    </ul>
  </section>
@endif
@if(!page.since().earlier().isEmpty())
  <section id="changes">
    <h2>Since the earlier campaign</h2>
    @if(page.changes().isEmpty())
      <p>Nothing has changed.</p>
    @endif
    <ul>
    @for(var change : page.changes())
      <li>${change}</li>
    @endfor
    </ul>
  </section>
@endif
@for(var failure : page.failures().entrySet())
  !{var first = failure.getValue().get(0);}
  <section class="violation">
    <h2>${failure.getKey()}, in ${Words.count(failure.getValue().size())} of the runs</h2>
    !{var telling = page.telling(first).orElse(null);}
    @if(telling == null)
    <p>${first.text()}</p>
    @else
    <p class="lead"><a href="${first.name()}/report.html">${first.name()}</a>: ${telling.opening()}</p>
      @template.facts(telling = telling, folder = first.name() + "/")
    @endif
    <p class="aside">@if(first.atMillis() > 0)First found after ${Words.span(first.atMillis())}. @endif To cut it down, in this folder:</p>
    <pre>ledgerwatch shrink ${first.name()} --out ${first.name()}-small</pre>
    @for(var group : page.byIngredient(failure.getValue()).entrySet())
<p>
@if(!group.getKey().isEmpty())
With <strong>${group.getKey()}</strong>, in ${Words.count(group.getValue().size())} of the ${Words.count(page.having(group.getKey()).size())} runs that had it:
@endif
@for(var run : group.getValue())
<a href="${run.name()}/report.html">${run.name()}</a>
@endfor
</p>
@endfor
  </section>
@endfor
<section id="faults">
  <h2>Faults covered</h2>
  <table>
    <tr><th>action</th><th class="number">times</th><th class="number">runs</th><th class="number">that failed</th></tr>
    @for(var action : page.byAction().entrySet())
      <tr>
        <td>${action.getKey()}</td>
        <td class="number">${Words.count(action.getValue().stream().mapToLong(run -> run.faults().getOrDefault(action.getKey(), 0L)).sum())}</td>
        <td class="number">${Words.count(action.getValue().size())}</td>
        <td class="number">${Words.count(action.getValue().stream().filter(run -> run.verdict() == Verdict.FAIL).count())}</td>
      </tr>
    @endfor
  </table>
@if(!page.ingredients().isEmpty())
<h2>Ingredients covered</h2>
<table id="ingredients">
<tr><th>ingredient</th><th class="number">times</th><th class="number">runs</th><th class="number">that failed</th></tr>
@for(var name : page.ingredients())
!{var runs = page.having(name);}
@if(!runs.isEmpty())
<tr>
<td>${name}</td>
<td class="number">${Words.count(runs.stream().mapToLong(run -> run.ingredients().getOrDefault(name, 0L)).sum())}</td>
<td class="number">${Words.count(runs.size())}</td>
<td class="number">${Words.count(runs.stream().filter(run -> run.verdict() == Verdict.FAIL).count())}</td>
</tr>
@endif
@endfor
</table>
@if(!page.untested().isEmpty())
<p id="untested"><strong>No coverage.</strong> No seed drew these, or they never worked: ${String.join(", ", page.untested())}.</p>
@endif
@endif
@if(!page.leftOut().isEmpty())
<h3>Not drawn</h3>
    <ul>
    @for(var why : page.leftOut())
      <li>${why}</li>
    @endfor
    </ul>
  @endif
</section>
<section id="runs">
  <h2>The runs</h2>
  <table>
    <tr><th>run</th><th>verdict</th><th class="number">elections</th><th>what happened</th></tr>
    @for(var run : page.results())
      <tr>
        <td style="white-space: nowrap">@if(!page.kept().contains(run.name()))${run.name()}@else<a href="${run.name()}/report.html">${run.name()}</a>@endif</td>
        <td>${Words.name(run.verdict())}</td>
        <td class="number">${Words.count(run.elections())}</td>
        <td>${run.text()}@if(!run.ingredients().isEmpty())<br><span class="aside">${String.join(", ", run.ingredients().keySet())}</span>@endif@for(var missed : run.missedObjectives())<br><strong>Missed ${missed}</strong>@endfor</td>
      </tr>
    @endfor
  </table>
</section>
<section>
  <details><summary>The plan, before anything was drawn</summary><pre>${page.plan()}</pre></details>
</section>
</main>
</body>
</html>
