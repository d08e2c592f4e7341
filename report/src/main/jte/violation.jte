@import io.ledgerwatch.report.view.Page
@import io.ledgerwatch.report.view.Summary
@import io.ledgerwatch.report.view.Telling
@import io.ledgerwatch.report.Violation
@import io.ledgerwatch.report.Words
@import java.util.Objects
@param Page page
@param Violation violation
!{var telling = new Telling(page.report(), violation);}
<section class="violation">
  <h2>${violation.kind()} ${telling.where()}</h2>
  <dl class="figures small">
    @if(violation.firstBadCommit() != null)
    <div><dt>${violation.firstProven() ? "first bad commit" : "bad commit, not proven the first"}</dt><dd class="commit">${violation.firstBadCommit()}</dd></div>
      @if(!violation.firstBadCommit().equals(violation.commitLabel()))
    <div><dt>as the store prints it</dt><dd>${violation.commitLabel()}</dd></div>
      @endif
    @else
      @if(violation.commitLabel() != null)
    <div><dt>bad commit, with no version</dt><dd class="commit">${violation.commitLabel()}</dd></div>
      @endif
    <div><dt>${violation.commitLabel() == null ? "no commit to blame; " : ""}right through</dt><dd>${violation.goodThrough()}</dd></div>
    <div><dt>wrong at</dt><dd>${violation.badAt()}</dd></div>
    @endif
    @if(violation.lost() != null && violation.lost().transfers() > 0)
    <div><dt>acknowledged transfers lost</dt><dd class="lost">${violation.lost().exact() ? "" : "at least "}${Words.count(violation.lost().transfers())}, which moved ${Words.count(violation.lost().amount())}</dd></div>
    @endif
    <div><dt>copies blamed</dt><dd>${violation.blamed().map(telling::named).orElse("not known")}</dd></div>
    <div><dt>found by</dt><dd>${Words.name(violation.check())} check</dd></div>
    <div><dt>times</dt><dd>at least ${Words.count(violation.count())}</dd></div>
    <div><dt>reported, ${Words.clock(page.reportedMillis(violation))} into the run</dt><dd>${Words.time(violation.reportedAt())}</dd></div>
  </dl>
  <div class="pair">
    @if(!violation.accounts().isEmpty())
    !{var copies = page.copiesRead(violation);}
    <div>
      <h3>Balances at version ${telling.label(telling.readAt())}</h3>
      <table class="accounts">
        <tr>
          <th class="number">account</th><th class="number">expected</th>
          @for(var copy : copies)
          <th class="number">${telling.named(copy)}</th>
          @endfor
        </tr>
        @for(var account : violation.accounts())
        <tr>
          <td data-label="account" class="number">${account.account()}</td>
          <td data-label="expected" class="number">${Objects.toString(account.expected(), "none")}</td>
          @for(var copy : copies)
            @if(!account.onCopies().containsKey(copy))
          <td data-label="${copy}" class="number aside">not read</td>
            @elseif(account.wrongOn(copy))
          <td data-label="${copy}" class="number row"><mark>${Objects.toString(account.onCopies().get(copy), "no row")}</mark></td>
            @else
          <td data-label="${copy}" class="number row">${Objects.toString(account.onCopies().get(copy), "no row")}</td>
            @endif
          @endfor
        </tr>
        @endfor
      </table>
    </div>
    @endif
    @if(!violation.transfers().isEmpty())
    <div>
      <h3>Transfers</h3>
      <table class="transfers">
        <tr><th>id</th><th class="number">from</th><th class="number">to</th><th class="number">amount</th><th>outcome</th></tr>
        @for(var transfer : violation.transfers())
        <tr>
          <td>${transfer.id()}</td>
          <td class="number">${transfer.from()}</td>
          <td class="number">${transfer.to()}</td>
          <td class="number">${transfer.amount()}${transfer.extras()}</td>
          <td>${Words.name(transfer.outcome())}${transfer.version() == null ? "" : " at " + telling.label(transfer.version())}${telling.acknowledged(transfer.id()).map(reply -> ", " + reply).orElse("")}</td>
        </tr>
        @endfor
      </table>
    </div>
    @endif
  </div>
  @for(var check : violation.checks())
  <h3>${check.more() ? "The first rows" : "The rows"} of the check "${check.name()}" on ${telling.named(check.copy())}</h3>
  <pre>${check.query()}</pre>
  <table class="accounts">
    <tr>
      @for(var column : check.columns())
      <th>${column}</th>
      @endfor
    </tr>
    @for(var row : check.rows())
    <tr>
      @for(int i = 0; i < row.size(); i++)
      <td data-label="${check.columns().get(i)}" class="row">${Objects.toString(row.get(i), "null")}</td>
      @endfor
    </tr>
    @endfor
  </table>
  @endfor
  <h3>See it again</h3>
  @if(violation.evidence() == null)
  <p class="aside">The evidence has not been collected from the nodes.</p>
  @else
  <p class="aside">For a bug report, send ${violation.evidence()}: ${telling.evidenceHolds()} To replay it, in this report's folder, with no store and no cluster:</p>
  <pre>${Summary.replay(violation.evidence())}</pre>
  @endif
  @if(!violation.lookups().isEmpty())
  <p class="aside">In the store, while it runs and keeps that version:</p>
  <pre>${String.join("\n", violation.lookups())}</pre>
  @elseif(!violation.copies().isEmpty() && violation.checks().isEmpty())
  <p class="aside">In the store, but only while the run lasts. If it cannot read the past, leave the version out:</p>
  <pre>ledgerwatch balances . --copy ${Words.argument(violation.copies().get(0))} --version ${telling.readAt()}</pre>
  @endif
  @if(!violation.steps().isEmpty())
  <h3>How it was found</h3>
  <ol>
    @for(var step : violation.steps())
    <li>${step}</li>
    @endfor
  </ol>
  @endif
  <h3>What went on</h3>
  @template.timeline(telling = telling)
</section>
