@import io.ledgerwatch.report.LostPayments
@import io.ledgerwatch.report.Words
@import java.util.Objects
@param LostPayments list
<section id="lost">
  <h2>The lost payments</h2>
  <p>${list.text()} <a href="./${LostPayments.FILE}">Open it</a>.@if(list.listed() > list.first().size()) These are the first ${Words.count(list.first().size())}.@endif</p>
  <div class="scroll tall"><table>
    <tr><th>id</th><th>legs</th><th class="number">amount</th><th>acknowledged at</th><th>by</th></tr>
    @for(var payment : list.first())
    <tr><td>${payment.id()}</td><td>${payment.legs()}</td><td class="number">${payment.amount()}</td><td>${payment.acknowledgedAt() == null ? "not known" : Words.time(payment.acknowledgedAt())}</td><td>${Objects.toString(payment.acknowledgedBy(), "not known")}</td></tr>
    @endfor
  </table></div>
</section>
