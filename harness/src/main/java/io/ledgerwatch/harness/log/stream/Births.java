package io.ledgerwatch.harness.log.stream;

import io.ledgerwatch.harness.log.format.LogEntry;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The marks that each stream's first writer and its latest drew for it. A log that has forgotten an
 * id or a stint may grant it again, and only the marks tell the two apart when a disk with the
 * first comes back.
 */
public final class Births {
  private final Map<Long, LogEntry.Birth> first = new TreeMap<>();
  private final Map<Long, LogEntry.Birth> latest = new TreeMap<>();
  private boolean clashed;

  /** Takes the marks that come with some records, unless one is another writer's. */
  public boolean admit(Collection<LogEntry.Birth> births) {
    if (births.stream().anyMatch(this::clashes)) {
      clashed = true;
      return false;
    }
    births.stream().filter(this::isNews).forEach(one -> kind(one).put(one.stream(), one));
    return true;
  }

  public boolean isNews(LogEntry.Birth birth) {
    LogEntry.Birth known = known(birth);
    return known == null || known.stint() < birth.stint();
  }

  /** Whether two streams with one id have been met. */
  public boolean clashed() {
    return clashed;
  }

  /** A stream that is only sealed, or that an earlier release wrote, has none. */
  public List<LogEntry.Birth> of(Stream<Long> streams) {
    return streams
        .distinct()
        .flatMap(
            stream ->
                Stream.concat(
                    Stream.ofNullable(first.get(stream)), Stream.ofNullable(latest.get(stream))))
        .toList();
  }

  public List<LogEntry.Birth> all() {
    return Stream.concat(first.values().stream(), latest.values().stream()).toList();
  }

  private boolean clashes(LogEntry.Birth birth) {
    LogEntry.Birth known = known(birth);
    return known != null && known.stint() == birth.stint() && !known.equals(birth);
  }

  private LogEntry.@Nullable Birth known(LogEntry.Birth birth) {
    return kind(birth).get(birth.stream());
  }

  private Map<Long, LogEntry.Birth> kind(LogEntry.Birth birth) {
    return birth.stint() == 0 ? first : latest;
  }
}
