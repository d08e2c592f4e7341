package io.ledgerwatch.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * A question that an application would ask one copy in one transaction, in several ways that must
 * give the same answer: through an index and by a scan, for example, or twice in a row.
 *
 * @param routine whether every run asks it, so that it must cost the store little
 */
public record BankStatement(String name, String copy, boolean routine, Query query) {
  /** How long one try may take. */
  public static final Duration LIMIT = Duration.ofMinutes(2);

  /** The same, as a wrapper of the store asks it. */
  public BankStatement askedBy(Query wrapped) {
    return new BankStatement(name, copy, routine, wrapped);
  }

  /** The statements of one copy are asked one at a time. */
  public interface Query {
    /**
     * Asks it of one of its subjects, such as one index, or of each until the answers differ. Once
     * {@code unwanted} has completed, a long call should fail soon, and free the server.
     */
    CompletableFuture<Reply> ask(boolean ofEachSubject, CompletionStage<?> unwanted);
  }

  /**
   * What one transaction gave.
   *
   * @param marker the value of marker 0 at its start, or null if it had no such row
   * @param answers none if the copy has nothing of which the question could be asked
   */
  public record Reply(@Nullable String marker, List<Answer> answers) {}

  /** One way to ask, and the rows that it gave, as text that differs whenever the rows do. */
  public record Answer(String query, String rows) {
    private static final int SHOWN_CHARACTERS = 200;

    /** Keeps only the start of long rows, and a hash of them all. */
    public static Answer shortened(String query, String rows) {
      return new Answer(
          query,
          rows.length() <= SHOWN_CHARACTERS
              ? rows
              : "%s... (hash %s)"
                  .formatted(
                      rows.substring(0, SHOWN_CHARACTERS),
                      UUID.nameUUIDFromBytes(rows.getBytes(UTF_8))));
    }

    /** The first that differs from the first of all. */
    public static Optional<Answer> dissenting(List<Answer> answers) {
      return answers.stream().filter(one -> !one.rows.equals(answers.get(0).rows)).findFirst();
    }
  }
}
