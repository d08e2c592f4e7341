package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.Check;
import io.ledgerwatch.audit.ReadCounts;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.Coverage;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Words;
import io.ledgerwatch.report.WrittenAs;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a run covered, in the few lines that follow its verdict. */
public final class Scope {
  private Scope() {}

  /** One thing that was covered. */
  public record Line(String label, String text) {}

  /** Empty until load has started, and for a report that does not say. */
  public static List<Line> of(Report report) {
    Coverage coverage = report.coverage();
    if (coverage.equals(Coverage.UNKNOWN) || report.loadStartedAt() == null) {
      return List.of();
    }
    List<Line> lines = new ArrayList<>();
    String kind = report.plan().path("store").path("kind").asString("");
    if (kind.equals("reference")) {
      lines.add(new Line("store", "the reference store of Ledgerwatch " + coverage.ledgerwatch()));
    }
    coverage.members().forEach(member -> lines.add(new Line(member.copy(), who(member, kind))));
    coverage.followers().forEach(follower -> lines.add(new Line(follower.copy(), whose(follower))));
    lines.add(new Line("faults", faults(report)));
    lines.addAll(ingredients(coverage));
    report.violations().stream()
        .flatMap(violation -> WrittenAs.of(report, violation).stream())
        .distinct()
        .map(one -> "transfer " + one.transfer() + " was written as " + one.spelling())
        .forEach(text -> lines.add(new Line("spelling", text)));
    PaceText.of(report.now().pace()).ifPresent(text -> lines.add(new Line("pace", text)));
    for (Coverage.WriteError error : coverage.errors()) {
      lines.add(
          new Line(
              "error", Words.count(error.count()) + " of the store's replies: " + error.message()));
    }
    lines.add(new Line("checks", checks(report)));
    if (report.reads() != null && report.reads().checked() > 0) {
      lines.add(new Line("reads", reads(report.reads())));
      if (!report.reads().unreadMillisByCopy().isEmpty()) {
        lines.add(new Line("unread", unread(report.reads())));
      }
      if (report.reads().balancesLeftOut().count() > 0) {
        lines.add(new Line("unjudged", leftOut(report.reads().balancesLeftOut())));
      }
    }
    return lines;
  }

  private static List<Line> ingredients(Coverage coverage) {
    List<Line> lines = new ArrayList<>();
    List<String> ran = new ArrayList<>();
    for (Coverage.IngredientUse one : coverage.ingredients()) {
      if (one.worked() == 0) {
        String why = one.failed() == 0 ? " never ran" : " failed every time. " + one.error();
        lines.add(
            new Line(
                "no coverage",
                "the ingredient " + one.name() + why.stripTrailing().replaceAll("\\s+", " ")));
      } else {
        ran.add(
            one.name() + (one.worked() > 1 ? " (" + Words.count(one.worked()) + " times)" : ""));
      }
    }
    if (!ran.isEmpty()) {
      lines.add(0, new Line("ingredients", String.join(", ", ran)));
    }
    return lines;
  }

  /** A copy's name, said so that nobody takes our follower for theirs. */
  static String name(Report report, String copy) {
    boolean ours =
        report.coverage().followers().stream()
            .anyMatch(
                each -> each.copy().equals(copy) && each.fedBy() == Coverage.Feeder.LEDGERWATCH);
    return ours ? "Ledgerwatch's own " + copy : copy;
  }

  private static String who(Coverage.Member member, String kind) {
    String identity = member.identity();
    if (identity == null) {
      return "%s, %s at %s; it did not say who it is"
          .formatted(member.node(), kind, member.endpoint());
    }
    boolean said = identity.equals(member.node()) || identity.equals(member.endpoint());
    return "%s, %s at %s%s"
        .formatted(
            member.node(),
            member.release(),
            member.endpoint(),
            said ? "" : ", known as " + identity);
  }

  private static String whose(Coverage.Follower follower) {
    String where =
        follower.endpoints().isEmpty() ? "" : ", at " + String.join(", ", follower.endpoints());
    return switch (follower.fedBy()) {
      case LEDGERWATCH -> "Ledgerwatch's own consumer of the change stream, not one of yours";
      case STORE -> "the store's own, started by this run" + where;
      case USER -> "yours" + where;
    };
  }

  private static String faults(Report report) {
    if (report.faultsApplied() == 0) {
      return "none applied";
    }
    Map<String, List<AppliedFault>> byAction =
        report.faults().stream()
            .collect(
                Collectors.groupingBy(
                    AppliedFault::action, LinkedHashMap::new, Collectors.toList()));
    return Words.count(report.faultsApplied())
        + " applied: "
        + byAction.values().stream()
            .map(
                faults ->
                    faults.get(0).action()
                        + " "
                        + Words.names(
                            faults.stream().flatMap(f -> f.nodes().stream()).distinct().toList())
                        + (faults.stream().anyMatch(f -> f.detail().contains(AppliedFault.ONLY_RAN))
                            ? " (" + AppliedFault.ONLY_RAN + ")"
                            : ""))
            .collect(Collectors.joining("; "));
  }

  private static String reads(ReadCounts reads) {
    return "%s rows checked%s; the longest that a partition went unread was at most %s ms, on %s"
        .formatted(
            Words.count(reads.checked()),
            reads.notJudged() == 0 ? "" : ", " + Words.count(reads.notJudged()) + " not judged",
            Words.count(reads.longestUnreadMillis()),
            reads.longestUnreadCopy());
  }

  private static String unread(ReadCounts reads) {
    return reads.unreadMillisByCopy().entrySet().stream()
        .map(copy -> "%s ms on %s".formatted(Words.count(copy.getValue()), copy.getKey()))
        .collect(
            Collectors.joining(", ", "at most ", "; a wrong read that was briefer can be missed"));
  }

  private static String leftOut(ReadCounts.LeftOut balances) {
    return "%s of the balances that workers were given, whose position the store did not name or no longer had"
        .formatted(Words.count(balances.count()));
  }

  private static String checks(Report report) {
    String made =
        Stream.of(Check.values())
            .filter(check -> !report.checkedThrough().getOrDefault(check, "0").equals("0"))
            .map(Words::name)
            .collect(Collectors.joining(", "));
    String style = report.plan().path("load").path("style").asString("conditional");
    return (made.isEmpty() ? "none passed" : made) + "; on " + style + " transfers";
  }
}
