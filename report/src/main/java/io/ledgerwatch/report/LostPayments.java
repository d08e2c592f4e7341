package io.ledgerwatch.report;

import io.ledgerwatch.api.kit.AtomicFile;
import io.ledgerwatch.audit.Transfer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The list of the payments that the store acknowledged and lost. All of it is in {@link #FILE}.
 *
 * @param listed how many the file has
 * @param shortfall why the file may be only a part of the loss; null if it is the whole
 * @param first at most {@link #MOST_SHOWN}, in the file's order
 */
public record LostPayments(long listed, @Nullable String shortfall, List<Payment> first) {
  public static final String FILE = "lost.csv";
  public static final int MOST_SHOWN = 1000;

  /** A whole list comes above any other, however long. Then come its length, and its details. */
  public static final Comparator<LostPayments> FULLNESS =
      Comparator.<LostPayments, Boolean>comparing(list -> list.shortfall == null)
          .thenComparingLong(LostPayments::listed)
          .thenComparingLong(
              list -> list.first.stream().filter(one -> one.acknowledgedAt != null).count());

  private static final String HEADER = "id,legs,amount,sent_at,acknowledged_at,acknowledged_by";

  /**
   * One line of the file. Its last three fields are null where no worker node still knows them.
   *
   * @param amount the money that it moved
   * @param acknowledgedAt when the last of its batch was answered
   * @param acknowledgedBy a member's node
   */
  public record Payment(
      String id,
      String legs,
      long amount,
      @Nullable Instant sentAt,
      @Nullable Instant acknowledgedAt,
      @Nullable String acknowledgedBy) {

    /** Each text begins with a letter, so that no spreadsheet takes it for a formula or a date. */
    public static Payment of(
        Transfer transfer,
        @Nullable Instant sentAt,
        @Nullable Instant answeredAt,
        @Nullable String by) {
      String legs =
          transfer.accounts().stream()
              .map(account -> "account " + account + ": " + signed(transfer.move(account)))
              .collect(Collectors.joining(" | "));
      return new Payment(
          transfer.id(),
          transfer.repeats() ? "none: it repeats " + transfer.originalId() : legs,
          transfer.moved(),
          sentAt,
          answeredAt,
          by);
    }

    private static String signed(long amount) {
      return (amount > 0 ? "+" : "") + amount;
    }

    /** Ledgerwatch makes all of these texts itself, and none has a separator or a quote. */
    private String line() {
      return String.join(
          ",",
          id,
          legs,
          Long.toString(amount),
          sentAt == null ? "" : Words.time(sentAt),
          acknowledgedAt == null ? "" : Words.time(acknowledgedAt),
          Objects.requireNonNullElse(acknowledgedBy, ""));
    }
  }

  /** Writes the file in a run's folder, and gives what the report says of it. */
  public static LostPayments write(Path dir, List<Payment> all, @Nullable String shortfall)
      throws IOException {
    Path draft = dir.resolve(FILE + ".new");
    try (Writer out = Files.newBufferedWriter(draft)) {
      out.write(HEADER + "\n");
      for (Payment payment : all) {
        out.write(payment.line() + "\n");
      }
    }
    AtomicFile.commit(draft, dir.resolve(FILE), true);
    return new LostPayments(all.size(), shortfall, all.stream().limit(MOST_SHOWN).toList());
  }

  /** The ids in a run's file; none if it has no such file. */
  public static Set<String> ids(Path dir) {
    if (Files.notExists(dir.resolve(FILE))) {
      return Set.of();
    }
    try (Stream<String> lines = Files.lines(dir.resolve(FILE), StandardCharsets.ISO_8859_1)) {
      return lines.skip(1).map(line -> line.split(",", 2)[0]).collect(Collectors.toSet());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What the file has, in a sentence or two. */
  public String text() {
    return shortfall == null
        ? "%s lists every lost payment, %s in all.".formatted(FILE, Words.count(listed))
        : "%s lists %s, which may be only a part of the loss. %s"
            .formatted(FILE, Words.count(listed), shortfall);
  }
}
