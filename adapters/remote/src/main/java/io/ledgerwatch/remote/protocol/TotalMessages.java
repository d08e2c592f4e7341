package io.ledgerwatch.remote.protocol;

import io.ledgerwatch.api.OwnTotal;
import java.math.BigDecimal;
import java.util.Objects;

/** The messages of {@code total}. The empty name stands for a copy that the store chooses. */
public final class TotalMessages {
  private static final int MAX_QUERY = 2000;

  private TotalMessages() {}

  public static String name(OwnTotal total) {
    return Objects.requireNonNullElse(total.copy(), "");
  }

  public static Message of(OwnTotal.Answer answer) {
    Message reply =
        new Message()
            .with("query", answer.query())
            .with("position", answer.version())
            .with("accounts", answer.accounts())
            .with("sum", answer.sum().toPlainString());
    return answer.marker() == null ? reply : reply.with("marker", answer.marker());
  }

  public static OwnTotal.Answer read(Message reply) {
    String sum = reply.text("sum");
    String query = reply.text("query");
    if (!sum.matches("-?[0-9]{1,80}(\\.[0-9]{1,80})?") || query.length() > MAX_QUERY) {
      throw Message.garbled(
          "sum must be plain decimal text, and query at most " + MAX_QUERY + " characters");
    }
    return new OwnTotal.Answer(
        query,
        reply.has("position") ? reply.number("position") : 0,
        reply.number("accounts"),
        new BigDecimal(sum),
        reply.has("marker") ? reply.text("marker") : null);
  }
}
