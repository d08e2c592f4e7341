package io.ledgerwatch.audit;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What copies and the log are joined on. */
public record TransferId(long stream, long sequence) {
  private static final Pattern NAME =
      Pattern.compile("\\bw([0-9]{1,6})-([0-9]{1,7})-([0-9]{1,18})");

  /** The ids that a text names. */
  public static Stream<TransferId> in(String text) {
    return NAME.matcher(text)
        .results()
        .map(
            name ->
                new TransferId(
                    Streams.id(Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2))),
                    Long.parseLong(name.group(3))));
  }

  public static TransferId of(Transfer transfer) {
    return new TransferId(transfer.stream(), transfer.sequence());
  }

  /** The form in which the log is asked for records. */
  public static Map<Long, long[]> byStream(Collection<TransferId> ids) {
    Map<Long, Set<Long>> sequences = new TreeMap<>();
    ids.forEach(
        id -> sequences.computeIfAbsent(id.stream, none -> new TreeSet<>()).add(id.sequence));
    Map<Long, long[]> question = new TreeMap<>();
    sequences.forEach(
        (stream, its) -> question.put(stream, its.stream().mapToLong(s -> s).toArray()));
    return question;
  }

  /** The name that users see, such as {@code w17-1-5012}. */
  @Override
  public String toString() {
    return Streams.name(stream) + "-" + sequence;
  }
}
