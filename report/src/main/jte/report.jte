@import io.ledgerwatch.audit.Check
@import io.ledgerwatch.report.view.Page
@import io.ledgerwatch.report.view.Summary
@import io.ledgerwatch.report.view.Telling
@import io.ledgerwatch.report.Words
@param Page page
!{var report = page.report(); var transfers = report.transfers();}
<!doctype html>
<html lang="en">
<head>
@template.head(title = report.verdict().name() + ": " + Summary.headline(report))
@if(!report.ended())
<meta http-equiv="refresh" content="10">
@endif
</head>
<body>
<header class="${Words.name(report.verdict())}">
  <p class="about">
    Ledgerwatch &middot; ${report.plan().path("store").path("kind").asString("")} store
    &middot; seed ${report.plan().path("seed").asString("")}
    @if(report.loadStartedAt() != null)
    &middot; load began ${Words.time(report.loadStartedAt())}
    @endif
    @if(!report.ended())
    &middot; <b>not final: last written ${Words.time(report.updatedAt())}</b>
    @endif
  </p>
  @if(report.violations().isEmpty())
  <h1><span id="verdict">${report.verdict().name()}</span> ${Summary.headline(report)}</h1>
    @for(var reason : report.reasons())
      @if(!reason.text().equals(Summary.headline(report)))
  <p class="reason">${reason.text()}</p>
      @endif
    @endfor
    @if(report.ended())
      @for(var missed : report.missedObjectives())
  <p class="missed">Objective missed: ${missed}</p>
      @endfor
    @endif
    @template.scope(report = report)
  @else
    !{var telling = new Telling(report, report.violations().get(0));}
  <h1><span id="verdict">${report.verdict().name()}</span> ${telling.opening()}</h1>
    @for(var reason : report.reasons())
  <p class="reason">${telling.retold(reason.text())}</p>
    @endfor
    @template.facts(telling = telling, folder = "")
  @endif
</header>
<main>
@for(var violation : report.violations())
  @template.violation(page = page, violation = violation)
@endfor
@if(report.lostPayments() != null)
  @template.lost(list = report.lostPayments())
@endif

<section>
  <h2>The run</h2>
  @if(!report.violations().isEmpty())
    @template.scope(report = report)
  @endif
  <dl class="figures">
    <div><dt>committed</dt><dd>${Words.count(transfers.committed())}</dd></div>
    <div><dt>verified</dt><dd>${Words.count(transfers.verified())}</dd></div>
    <div><dt>aborted</dt><dd>${Words.count(transfers.aborted())}</dd></div>
    <div><dt>still unknown</dt><dd>${Words.count(transfers.unknown())}</dd></div>
    <div><dt>settled after doubt</dt><dd>${Words.count(transfers.wereUnknown())}</dd></div>
    @if(transfers.unanswered() != null)
    <div><dt>with no reply on record</dt><dd>${Words.count(transfers.unanswered())}</dd></div>
    @endif
    <div><dt>commits a second</dt><dd>${Words.count(transfers.perSecond())}</dd></div>
    <div><dt>load, of ${Words.span(report.progress().plannedMillis())}</dt><dd>${Words.span(report.progress().loadMillis())}</dd></div>
  </dl>
  @if(report.timeline().isEmpty())
  <p class="aside">There are no readings, because load has not started.</p>
  @else
    @template.charts(page = page)
  @endif
</section>

@if(report.outages() != null && report.loadStartedAt() != null)
  @template.recovery(report = report)
@endif
<section id="checked">
  <h2>What was checked</h2>
  <table>
    <tr><th>check</th><th class="number">through version</th><th class="wide">what it holds the store to</th></tr>
    @for(var check : Check.values())
    <tr>
      <td>${Words.name(check)}</td>
      <td class="number">${report.checkedThrough().getOrDefault(check, check == Check.PROBE ? "samples only" : "not made")}</td>
      <td>${Page.describe(check)}</td>
    </tr>
    @endfor
  </table>
  <h3>Every check passed through</h3>
  <dl class="figures small">
    @for(var copy : report.verifiedThrough().entrySet())
    <div><dt>${copy.getKey()}</dt><dd>${copy.getValue()}</dd></div>
    @endfor
  </dl>
  @if(!report.notChecked().isEmpty())
  <h3>Not checked</h3>
  <ul>
    @for(var text : report.notChecked())
    <li>${text}</li>
    @endfor
  </ul>
  @endif
</section>

<section id="events">
  <h2>Faults and pauses</h2>
  @template.events(events = page.latestEvents(), none = "No fault was applied, and load never paused.")
  @if(page.events().size() > Page.MOST_LISTED)
  <p class="aside">These are the last ${Page.MOST_LISTED}. The run applied ${Words.count(report.faultsApplied())} faults; report.json lists more of them.</p>
  @endif
</section>

<section>
  @if(!report.timeline().isEmpty() && !page.resourceCharts().isEmpty())
  <details><summary>Memory, disk and file handles of the run's processes</summary>@template.figures(charts = page.resourceCharts())</details>
  @endif
  <details><summary>The effective plan</summary><p class="aside">To run it again, in this report's folder: <code>ledgerwatch run state/plan.toml</code></p><pre>${page.plan()}</pre></details>
</section>
</main>
</body>
</html>
