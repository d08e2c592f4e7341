package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.cli.launch.SavedRun;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.UsageException;
import io.ledgerwatch.report.view.CampaignChanges;
import io.ledgerwatch.report.view.CampaignPage;
import io.ledgerwatch.report.view.CampaignProgress;
import io.ledgerwatch.report.view.RunResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;

/** The folders of the machines that shared one campaign. */
public final class CampaignParts {
  private final Map<Path, Charter> charters = new LinkedHashMap<>();
  private final Charter first;

  /** Parts that began, and whose charter was never written, or is lost or damaged. */
  private final List<Path> nameless = new ArrayList<>();

  private List<Run<?>> merged = List.of();

  /** One campaign again, with a sentence for each thing that it lacks. */
  public record Whole<T>(Charter charter, List<T> lines, List<String> lacks) {}

  private record Run<T>(Path dir, T line, RunResult result) {}

  /** A folder that is absent or empty is a part that never arrived. */
  public CampaignParts(List<Path> dirs) throws IOException {
    List<UsageException> damage = new ArrayList<>();
    for (Path dir : dirs) {
      if (Files.exists(dir.resolve(Charter.FILE))) {
        try {
          charters.put(dir, Charter.read(dir));
        } catch (UsageException damaged) {
          damage.add(damaged);
          nameless.add(dir);
        }
      } else if (Stream.of(OutFolder.LOCK, CampaignFolder.RESULTS)
          .anyMatch(name -> Files.exists(dir.resolve(name)))) {
        nameless.add(dir);
      } else if (Files.exists(dir)
          && !(Files.isDirectory(dir) && PathUtils.isEmptyDirectory(dir))) {
        throw new UsageException(dir + " is no part of a campaign: it has no " + Charter.FILE);
      }
    }
    if (charters.isEmpty()) {
      throw damage.get(0);
    }
    damage.forEach(each -> System.err.println(each.getMessage()));
    Map.Entry<Path, Charter> model = charters.entrySet().iterator().next();
    first = model.getValue();
    charters.forEach(
        (dir, charter) -> {
          if (!charter.release().equals(first.release())) {
            throw new UsageException(
                "%s is of %s, and %s of %s; collect refuses parts of two releases"
                    .formatted(model.getKey(), first.release(), dir, charter.release()));
          }
          boolean samePlan = charter.identity().equals(first.identity());
          if (!samePlan || !charter.seeds().inParts(first.seeds().parts()).equals(first.seeds())) {
            throw new UsageException(
                "%s and %s are parts of different campaigns: their %s differ"
                    .formatted(
                        model.getKey(),
                        dir,
                        samePlan ? "--seeds or numbers of parts" : "plans or --also"));
          }
        });
  }

  public static boolean anyIn(List<Path> dirs) {
    return dirs.stream().anyMatch(dir -> Files.exists(dir.resolve(Charter.FILE)));
  }

  public boolean havePlan() {
    return !first.plan().isEmpty();
  }

  public boolean haveAViolation() {
    return havePlan()
        && read(RunResult.class, run -> run).values().stream()
            .anyMatch(run -> run.result.verdict() == Verdict.FAIL);
  }

  /** Puts their lines in one folder. */
  public <T> Whole<T> merge(CampaignFolder out, Class<T> type, Function<T, RunResult> judge)
      throws IOException {
    Map<Long, Run<T>> bySeed = read(type, judge);
    for (Run<T> run : bySeed.values()) {
      var unused = out.add(run.line);
    }
    merged = List.copyOf(bySeed.values());
    return whole(bySeed);
  }

  /** Copies the kept runs of those lines, the worst first, in case the disk has no room for all. */
  public void copyRuns(CampaignFolder out) throws IOException {
    List<Run<?>> runs = new ArrayList<>(merged);
    runs.sort(Comparator.comparing(run -> run.result, RunResult.BY_GRAVITY.reversed()));
    for (Run<?> run : runs) {
      copy(run.dir, run.result.name(), out.dir());
    }
  }

  /**
   * What `collect` would say of one campaign's folder. Nothing is written.
   *
   * @param progress the campaign's own last word, if it has not ended
   */
  static CampaignPage pageOf(Path dir, Optional<CampaignProgress> progress) throws IOException {
    CampaignParts alone = new CampaignParts(List.of(dir));
    Whole<RunResult> whole = alone.whole(alone.read(RunResult.class, run -> run));
    return new CampaignFolder(dir)
        .page(
            whole.charter,
            whole.lines,
            CampaignChanges.NONE,
            whole.lacks,
            progress.map(told -> told.with(whole.lines)).orElse(null));
  }

  /**
   * Of two runs of one seed the worse counts, so that a second try hides nothing. A part that has
   * lost results counts as unfinished from here on.
   */
  private <T> Map<Long, Run<T>> read(Class<T> type, Function<T, RunResult> judge) {
    Map<Long, Run<T>> bySeed = new TreeMap<>();
    for (Map.Entry<Path, Charter> part : charters.entrySet()) {
      Path file = part.getKey().resolve(CampaignFolder.RESULTS);
      Seeds seeds = part.getValue().seeds();
      List<T> lines = new ArrayList<>(Results.soFar(file, type));
      UnlistedRuns unlisted =
          UnlistedRuns.in(part.getKey(), seeds, lines.stream().map(judge).toList());
      boolean cut = Results.lastWord(file).equals(Optional.of(Results.UNFINISHED));
      if (!unlisted.seeds().isEmpty() || (cut && seeds.stream().findAny().isPresent())) {
        part.setValue(part.getValue().at(Charter.Stage.UNFINISHED));
      }
      // With no plan, a run is meant to fail if a bug was planted in it.
      if (havePlan()) {
        unlisted.failures().stream().map(type::cast).forEach(lines::add);
      }
      for (T line : lines) {
        add(bySeed, new Run<>(part.getKey(), line, judge.apply(line)), seeds);
      }
    }
    // Nothing says that they are of this campaign, so they can only speak against it.
    Seeds all = first.seeds().inParts(parts().toList());
    for (Path dir : havePlan() ? nameless : List.<Path>of()) {
      List<RunResult> listed = Results.soFar(dir.resolve(CampaignFolder.RESULTS), RunResult.class);
      Stream.concat(listed.stream(), UnlistedRuns.in(dir, all, listed).failures().stream())
          .filter(result -> result.exitStatus() != 0)
          .forEach(result -> add(bySeed, new Run<>(dir, type.cast(result), result), all));
    }
    return bySeed;
  }

  private static <T> void add(Map<Long, Run<T>> bySeed, Run<T> run, Seeds seeds) {
    RunResult result = run.result;
    if (!seeds.has(result.seed()) || !result.name().equals("seed-" + result.seed())) {
      throw new UsageException(
          run.dir.resolve(CampaignFolder.RESULTS)
              + ": "
              + result.name()
              + " is no run of this part");
    }
    bySeed.merge(
        result.seed(),
        run,
        BinaryOperator.maxBy(Comparator.comparing(Run::result, RunResult.BY_GRAVITY)));
  }

  private <T> Whole<T> whole(Map<Long, Run<T>> bySeed) {
    List<String> lacks = lacks(bySeed.keySet());
    Collection<Charter> all = charters.values();
    return new Whole<>(
        first.with(
            first
                .seeds()
                .inParts(
                    all.stream()
                        .flatMap(one -> one.seeds().parts().stream())
                        .distinct()
                        .sorted()
                        .toList()),
            all.stream().flatMap(one -> one.leftOut().stream()).distinct().toList(),
            all.stream().anyMatch(Charter::elects),
            parts()
                .map(this::stageOf)
                .flatMap(Optional::stream)
                .min(Comparator.naturalOrder())
                .orElseThrow()),
        bySeed.values().stream().map(Run::line).toList(),
        lacks);
  }

  private Stream<Integer> parts() {
    return IntStream.rangeClosed(1, first.seeds().partCount()).boxed();
  }

  private Optional<Charter.Stage> stageOf(int part) {
    return charters.values().stream()
        .filter(one -> one.seeds().parts().contains(part))
        .map(Charter::stage)
        .max(Comparator.naturalOrder());
  }

  private List<String> lacks(Set<Long> done) {
    List<String> lacks = new ArrayList<>();
    for (int part : parts().toList()) {
      int count = first.seeds().partCount();
      String name = count == 1 ? "The campaign" : "Part %d/%d".formatted(part, count);
      Charter.Stage stage = stageOf(part).orElse(null);
      long without =
          first.seeds().inParts(List.of(part)).stream()
              .filter(seed -> !done.contains(seed))
              .count();
      if (stage == null) {
        lacks.add(name + " is missing.");
      } else if (stage == Charter.Stage.UNFINISHED
          || (stage == Charter.Stage.FINISHED && without > 0)) {
        lacks.add(
            "%s is unfinished, and lacks the results of %d of its seeds.".formatted(name, without));
      }
    }
    return lacks;
  }

  /**
   * What the page links to, and what `shrink` reads. The nodes' data stays where it is, also in the
   * images and backups of a run that was killed.
   */
  private static void copy(Path from, String run, Path to) throws IOException {
    if (Files.isDirectory(from.resolve(run))) {
      RunFolder folder = new RunFolder(from.resolve(run));
      Set<Path> bulk = Set.of(folder.data(), folder.disks(), folder.backups(), folder.reserve());
      FileUtils.copyDirectory(
          folder.root().toFile(),
          to.resolve(run).toFile(),
          file ->
              !bulk.contains(file.toPath())
                  && !FileUtils.isSymlink(file)
                  && (file.isFile() || file.isDirectory()));
      new SavedRun(from.resolve(run)).completeIn(to.resolve(run));
    }
    for (String beside : List.of(run + ".log", run + ".toml")) {
      if (Files.isRegularFile(from.resolve(beside), LinkOption.NOFOLLOW_LINKS)) {
        Files.copy(from.resolve(beside), to.resolve(beside));
      }
    }
  }
}
