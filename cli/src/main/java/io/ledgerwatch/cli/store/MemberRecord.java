package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.MemberInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** What the members have said of themselves in the course of a run. Any thread may call it. */
final class MemberRecord {
  private static final int MOST_CHANGES = 8;

  /** By endpoint, its first answer, and each later one with another release or other settings. */
  private final Map<String, List<MemberInfo>> answers = new LinkedHashMap<>();

  synchronized void hear(List<MemberInfo> members) {
    for (MemberInfo member : members) {
      List<MemberInfo> said = answers.computeIfAbsent(member.endpoint(), any -> new ArrayList<>());
      if (said.stream()
          .noneMatch(
              one ->
                  one.release().equals(member.release())
                      && one.settings().equals(member.settings()))) {
        if (said.size() > MOST_CHANGES) {
          said.remove(MOST_CHANGES);
        }
        said.add(member);
      }
    }
  }

  /** Each as it first answered, with a release or a setting that has changed as "A, then B". */
  synchronized List<MemberInfo> members() {
    return answers.values().stream().map(MemberRecord::told).toList();
  }

  private static MemberInfo told(List<MemberInfo> said) {
    MemberInfo first = said.get(0);
    Map<String, String> settings = new TreeMap<>();
    said.stream()
        .flatMap(one -> one.settings().keySet().stream())
        .forEach(
            name -> settings.put(name, inTurn(said, one -> one.settings().getOrDefault(name, ""))));
    return new MemberInfo(
        first.endpoint(),
        first.cluster(),
        first.identity(),
        inTurn(said, MemberInfo::release),
        settings);
  }

  private static String inTurn(List<MemberInfo> said, Function<MemberInfo, String> part) {
    List<String> values = said.stream().map(part).distinct().toList();
    return values.stream()
        .map(one -> one.isEmpty() && values.size() > 1 ? "none" : one)
        .collect(Collectors.joining(", then "));
  }
}
