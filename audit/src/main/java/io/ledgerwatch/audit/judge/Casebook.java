package io.ledgerwatch.audit.judge;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.Finding;
import io.ledgerwatch.audit.Findings;
import io.ledgerwatch.audit.Kind;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Judges exhibits, and joins their faults into entries. One thread uses it. */
public final class Casebook {
  /** How many faults of one kind on the same copies are kept, and so counted. */
  public static final int MAX_REPEATS = 2_000;

  /** How many exhibits an entry keeps as its evidence. */
  private static final int MAX_EXHIBITS = 8;

  /** A knock-on effect comes soon after its cause, so only this many faults back are searched. */
  private static final int LOOK_BACK = 50;

  private static final String PRIMARY = "primary";

  private final Setting setting;
  private final Judge judge;
  private final Writeup writeup;

  /** By exhibit's subject, so that a second look at the same thing replaces the first. */
  private final Map<String, List<Filed>> filed = new HashMap<>();

  private final Map<String, Integer> repeats = new HashMap<>();

  /** The ids that have been entries, here or under another leader. */
  private final Set<String> published = new HashSet<>();

  /**
   * How an exhibit was come by.
   *
   * @param reportedAt when the search for it began
   */
  public record Origin(Check check, List<String> steps, Instant reportedAt, Instant namedAt) {
    static Origin of(Finding finding, List<String> steps) {
      return new Origin(finding.check(), steps, finding.reportedAt(), finding.namedAt());
    }
  }

  /** One fault of the store, and the exhibits of its first occurrences. */
  public record Entry(Finding finding, List<Exhibit> exhibits) {}

  private record Filed(Finding finding, Exhibit exhibit) {
    boolean follows(Finding first) {
      return Findings.follows(first, finding) || metDamage(first);
    }

    /**
     * Whether this is a wrong amount in a row that was still damaged on the primary. Damage at rest
     * keeps no trace of what the row held before, so the transfer may have read any other value.
     */
    private boolean metDamage(Finding first) {
      if (!first.kind().equals(Kind.DAMAGED_ROW.label())
          || !first.copies().equals(List.of(PRIMARY))
          || !finding.kind().equals(Kind.WRONG_AMOUNT.label())
          || !(exhibit instanceof Exhibit.Commit commit)) {
        return false;
      }
      for (Finding.Account damaged : first.accounts()) {
        long key = damaged.account();
        if (finding.accounts().stream().anyMatch(wrong -> wrong.account() == key)
            && commit.copies().stream()
                .filter(view -> damaged.actual().containsKey(view.copy()))
                .allMatch(
                    view ->
                        Objects.equals(
                            new Side(view).was(key), damaged.actual().get(view.copy())))) {
          return true;
        }
      }
      return false;
    }
  }

  public Casebook(Setting setting) {
    this.setting = setting;
    this.judge = new Judge(setting);
    this.writeup = new Writeup(setting);
  }

  public boolean isEmpty() {
    return filed.isEmpty();
  }

  /** Whether a fault is known above one version and up to another. */
  public boolean hasFaultIn(long after, long through) {
    return filed.values().stream()
        .flatMap(List::stream)
        .anyMatch(one -> one.finding().badAt() > after && one.finding().badAt() <= through);
  }

  /** Whether only a count of copies could settle a row, unless their totals are added to it. */
  public boolean needsTotals(Exhibit.Row row) {
    return new RowRules(setting.bank(), row).votes();
  }

  /** Judges an exhibit, and keeps it if it shows a fault. */
  public Ruling file(Exhibit exhibit, Origin origin) {
    Ruling ruling = judge.rule(exhibit);
    for (Fault fault : ruling.faults()) {
      Filed next = new Filed(writeup.finding(fault, exhibit, origin), exhibit);
      String subject = subject(exhibit, fault);
      List<Filed> known = filed.get(subject);
      if (known != null) {
        revise(known, next);
      } else if (repeats.merge(fault.kind().label() + fault.copies(), 1, Integer::sum)
          <= MAX_REPEATS) {
        filed.put(subject, new ArrayList<>(List.of(next)));
      }
    }
    return ruling;
  }

  /** Judges the exhibits of an entry that was made elsewhere. */
  public void adopt(Entry entry) {
    published.add(entry.finding().id());
    Origin origin = Origin.of(entry.finding(), entry.finding().steps());
    entry.exhibits().forEach(exhibit -> file(exhibit, origin));
  }

  /**
   * Judges an entry's first exhibit anew, with more copies in it. The faults that it shows now
   * replace those that it showed before. If it shows none, those stay until their cause is filed.
   */
  public Ruling widen(Entry entry, Exhibit wider, String step) {
    Ruling ruling = judge.rule(wider);
    if (ruling.faults().isEmpty()) {
      return ruling;
    }
    Exhibit narrow = entry.exhibits().get(0);
    List<Finding> former =
        filed.values().stream()
            .flatMap(List::stream)
            .filter(one -> one.exhibit().equals(narrow))
            .map(Filed::finding)
            .toList();
    filed.values().forEach(known -> known.removeIf(one -> one.exhibit().equals(narrow)));
    Finding old = entry.finding();
    Origin origin = Origin.of(old, Stream.concat(old.steps().stream(), Stream.of(step)).toList());
    List<String> ids = ruling.faults().stream().map(Writeup::id).toList();
    for (Fault fault : ruling.faults()) {
      Finding now = writeup.finding(fault, wider, origin);
      for (Finding gone : former) {
        now = ids.contains(gone.id()) ? now : replacing(now, gone);
      }
      revise(
          filed.computeIfAbsent(subject(wider, fault), none -> new ArrayList<>()),
          new Filed(now, wider));
    }
    return ruling;
  }

  /** The entries so far, the earliest first. One that later joins another is taken back by it. */
  public List<Entry> entries() {
    List<Group> groups = new ArrayList<>();
    filed.values().stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparing(Filed::finding, Findings.ORDER))
        .forEachOrdered(next -> join(groups, next));
    groups.forEach(group -> published.add(group.finding.id()));
    return groups.stream().map(Group::entry).toList();
  }

  /**
   * A second look that saw more, or earlier, replaces the first, and keeps its times. A fault of
   * other copies is no second look: both stay, since either may be what explains a later one.
   */
  private void revise(List<Filed> known, Filed next) {
    for (int i = 0; i < known.size(); i++) {
      Finding old = known.get(i).finding();
      Finding now = next.finding();
      if (!Collections.disjoint(old.copies(), now.copies())
          && (Findings.repeats(old, now) || Findings.follows(old, now))) {
        if (Findings.ORDER.compare(now, old) < 0) {
          known.set(i, new Filed(replacing(now, old), next.exhibit()));
        } else if (wasAnotherEntry(now, old)) {
          known.set(i, new Filed(replacing(old, now), known.get(i).exhibit()));
        }
        return;
      }
    }
    known.add(next);
  }

  /** One look at a fault in place of another, which may have been an entry under another id. */
  private Finding replacing(Finding kept, Finding dropped) {
    return wasAnotherEntry(dropped, kept)
        ? Findings.takeBack(kept, dropped, 1)
        : Findings.absorb(kept, dropped, 1);
  }

  private boolean wasAnotherEntry(Finding dropped, Finding kept) {
    return published.contains(dropped.id()) && !dropped.id().equals(kept.id());
  }

  private void join(List<Group> groups, Filed next) {
    for (Group group : groups) {
      if (group.leadsTo(next)) {
        // Rows that are wrong at one version, with no commit to tie them, each count.
        boolean again =
            next.exhibit() instanceof Exhibit.Row
                && Findings.repeats(group.finding, next.finding());
        group.add(next, again ? 1 : 0);
        if (published.contains(next.finding().id())
            && !Findings.repeats(group.finding, next.finding())) {
          group.finding = Findings.takeBack(group.finding, next.finding(), group.finding.count());
        }
        return;
      }
    }
    for (Group group : groups) {
      if (Findings.repeats(group.finding, next.finding())) {
        group.add(next, 1);
        return;
      }
    }
    if (groups.size() < Findings.MAX_ENTRIES) {
      groups.add(new Group(next));
    }
  }

  /** One wrong value of a row is one fault, at however many versions it is read. */
  private static String subject(Exhibit exhibit, Fault fault) {
    String copy = fault.copies().get(0);
    return exhibit instanceof Exhibit.Row row
        ? "row "
            + row.key()
            + fault.accounts().stream()
                .map(one -> one.expected() + " " + one.actual().get(copy))
                .toList()
        : "version " + fault.badAt();
  }

  /** The faults that make one entry. */
  private static final class Group {
    private final List<Filed> members = new ArrayList<>();
    private Finding finding;

    Group(Filed first) {
      members.add(first);
      finding = first.finding();
    }

    boolean leadsTo(Filed later) {
      return later.follows(finding)
          || members.subList(Math.max(0, members.size() - LOOK_BACK), members.size()).stream()
              .anyMatch(member -> later.follows(member.finding()));
    }

    void add(Filed next, int occurrences) {
      members.add(next);
      finding = Findings.absorb(finding, next.finding(), finding.count() + occurrences);
    }

    Entry entry() {
      return new Entry(
          finding, members.stream().limit(MAX_EXHIBITS).map(Filed::exhibit).distinct().toList());
    }
  }
}
