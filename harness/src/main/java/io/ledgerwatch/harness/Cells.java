package io.ledgerwatch.harness;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.audit.Streams;
import io.ledgerwatch.harness.log.protocol.Epochs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How the audit's work is divided. A cell is one log group, an equal share of the accounts and of
 * the receipt slots, and a crew of auditors. The plan fixes all three; only who does a cell's work
 * moves. Cells are numbered from 0, as their log groups are.
 */
public final class Cells {
  private static final int LEAST_TEAM = 8;

  /** One for each copy. Such a crew borrows nobody, or the next one's first would work for two. */
  public static final int WHOLE_CREW = 4;

  private static final long HEAVY_RATE = 100_000;

  private final boolean heavy;
  private final int auditors;
  private final long accounts;
  private final int workers;
  private final Epochs epochs;
  private final List<List<String>> crews = new ArrayList<>();

  public Cells(RunSpec spec) {
    accounts = spec.bank().accounts();
    workers = spec.workers();
    heavy = (spec.rate() == 0 ? spec.likelyRate() : spec.rate()) > HEAVY_RATE;
    auditors = spec.auditors().size();
    epochs = new Epochs(spec.logGroups().size());
    spec.logGroups().forEach(group -> crews.add(new ArrayList<>()));
    Roster roster = Roster.of(spec);
    List<String> readers = roster.isLarge() ? roster.relayed() : spec.auditors();
    for (int i = readers.size() - 1; i >= 0; i--) {
      crews.get(i % count()).add(readers.get(i));
    }
  }

  public int count() {
    return epochs.groups();
  }

  /** The cell that reads a row, or a range that starts there. Markers are the first cell's. */
  public int ofKey(long key) {
    return switch (Keys.table(key)) {
      case Keys.ACCOUNTS -> share(Keys.index(key), accounts);
      case Keys.RECEIPTS -> share(Streams.worker(Streams.ofSlotKey(key)), workers);
      default -> 0;
    };
  }

  /** The cell whose log group holds a stream. An id that no group grants is the first cell's. */
  public int ofStream(long stream) {
    return Streams.epoch(stream) == 0 ? 0 : epochs.group(stream);
  }

  /**
   * A cell's own auditors, the least likely to lead first. A small run may leave it none, and a
   * large one gives it no candidate.
   */
  public List<String> crew(int cell) {
    return List.copyOf(crews.get(cell));
  }

  /**
   * Every auditor that reads, in the order in which they take a cell's work: its crew, then the
   * next's.
   */
  public Stream<String> helpers(int cell) {
    return IntStream.range(0, count())
        .mapToObj(step -> crews.get((cell + step) % count()))
        .flatMap(List::stream);
  }

  /**
   * Whether there are too many auditors for each to keep links to all. Each then keeps to the same
   * work for as long as it is up.
   */
  public boolean areMany() {
    return auditors > LEAST_TEAM;
  }

  /**
   * Whether one auditor reads a piece on every copy, and so tallies it only once. At a lower rate
   * it is worth more that no one auditor has all the first answers.
   */
  public boolean readCopiesTogether() {
    return heavy && !areMany();
  }

  /** The same order, from one of the first few. A small crew borrows from the next ones. */
  public Stream<String> helpers(int cell, int turn) {
    int crew = crews.get(cell).size();
    int first =
        Math.floorMod(turn, count() > 1 && crew >= WHOLE_CREW ? crew : Math.max(LEAST_TEAM, crew));
    return Stream.concat(helpers(cell).skip(first), helpers(cell).limit(first));
  }

  /** Which of the nodes that can work is first in line for a cell. It may be a stand-in. */
  public Optional<String> deputy(int cell, Collection<String> able) {
    return helpers(cell)
        .filter(able::contains)
        .findFirst()
        .or(() -> able.stream().sorted().skip(cell % Math.max(1, able.size())).findFirst());
  }

  private int share(long index, long total) {
    return (int) (((Math.min(index, total - 1) + 1) * count() - 1) / total);
  }
}
