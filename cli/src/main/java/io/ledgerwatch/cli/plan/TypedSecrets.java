package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.kit.ConnectionStrings;
import io.ledgerwatch.api.kit.KnownSecrets;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Refuses a plan that holds a secret. A plan is printed, saved and reported, and its settings and
 * commands go on command lines, which every user of the machine can read.
 */
public final class TypedSecrets {
  private static final Pattern NAME =
      Pattern.compile("(?i).*(password|passwd|passphrase|secret|sst[_-]auth)|(.*[_.])?(token|pwd)");

  /** A value that starts with a dollar sign or a backtick is taken from somewhere else. */
  private static final Pattern TEXT =
      Pattern.compile(
          "(?i)(password|_pwd|sst[_-]auth)=(?!\"\"|''|(?:yes|no|true|false|0|1)(?!\\S))[\\\\'\"]*+[^$`%\\s;]|://[^/\\s:@]*:[^/\\s@$`]+@");

  /** The start of a value that is typed out: no variable, command, further option or pipe. */
  private static final String TYPED = "(?!\"\"|'')[\\\\'\"]*+[^-$`%\\s;|&<>)]";

  private static final String GAP = "(?:[ \\t]|\\\\\\n)++";

  /** Some further words of the same command, and the gap after them. */
  private static final String WORDS =
      "(?:" + GAP + "(?:\"[^\"]*+\"|'[^']*+'|[^\\s;|&\"'])++){0,20}?" + GAP;

  /**
   * A client of MySQL. A user, host, service or folder is often called so too, but any program can
   * start the client, so the word counts wherever it is not known to be such a name.
   */
  private static final String MYSQL =
      "(?<!(?:\\s-u|--user|--unit|--name|\\bssh|systemctl [a-z-]{1,20}) )"
          + "(?<![\\w@-]|/(?:lib|log|run|etc)/)(?:mysql|mariadb)(?!-\\d)[\\w-]*+";

  /** The ways in which the stores' own tools and statements take a password. */
  private static final Pattern OPTION =
      Pattern.compile(
          Stream.of(
                  MYSQL + WORDS + "-p(?!=|[\\d.]++:\\d)",
                  "(?:\\bmongo(?:sh|dump|restore|export|import|stat|top)"
                      + WORDS
                      + "|\\bsshpass +)-p +",
                  "\\b(?:etcdctl|curl)" + WORDS + "(?:-u *|--user[ =]+)['\"]?[\\w.@$-]+:",
                  "\\s--password +",
                  "(?i:password *=?|identified by) *\\\\?'",
                  "(?i:authorization: *(?:bearer|basic)) +")
              .collect(Collectors.joining("|", "(?:", ")" + TYPED)));

  private static final Pattern SQL_TEXT = Pattern.compile("'[^']*+'");

  private static final String WHY = "would appear in the report; pass it in the environment";

  private TypedSecrets() {}

  /** A part of a plan as an error may repeat it: without what might be a secret. */
  static String repeatable(String assignment) {
    return assignment.matches("(?is).*(passw|passphrase|pwd|secret|token|auth|@).*")
        ? assignment.replaceAll("://\\S*@", "://...@").replaceFirst("(?s)=.*", "=...")
        : assignment;
  }

  /** Goes by the setting's name, and by its text. */
  static void refuseSetting(PlanTable table, String key) {
    if (NAME.matcher(key).matches()) {
      throw table.error(key, WHY);
    }
    refuseIn(table, key);
  }

  static void refuseIn(PlanTable table, String key) {
    if (TEXT.matcher(table.asTexts().getOrDefault(key, "")).find()) {
      throw table.error(key, "holds a password, which " + WHY);
    }
  }

  /**
   * For a plan that is about to run. One that has run is still read, whatever its commands hold.
   */
  public static void refuseInCommands(Plan plan, KnownSecrets known) {
    JsonNode tree = plan.toTree();
    Stream<String> ofFollowers =
        IntStream.range(0, plan.followers().size()).mapToObj(i -> "followers." + i + ".options");
    for (String table :
        Stream.concat(Stream.of("store.commands", "hooks", "store.options"), ofFollowers)
            .toList()) {
      tree.at("/" + table.replace('.', '/'))
          .forEachEntry(
              (key, value) -> {
                boolean isCommand = !table.endsWith("options") || key.equals("command");
                if (isCommand ? holdsOne(value.asString(), known) : isOne(key, value.asString())) {
                  throw refusal(table, key);
                }
              });
    }
    for (int i = 0; i < plan.checks().size(); i++) {
      if (SQL_TEXT
          .matcher(plan.checks().get(i).text())
          .results()
          .anyMatch(text -> TEXT.matcher(text.group()).find())) {
        throw refusal("checks." + i, "query");
      }
    }
  }

  private static UsageException refusal(String table, String key) {
    return new UsageException("%s.%s: holds a password, which %s".formatted(table, key, WHY));
  }

  /** No shell reads an option, so a URL's password is typed out whatever it starts with. */
  private static boolean isOne(String option, String value) {
    return option.matches("(?i).*api_?key")
        || (value.matches("(?is)\\s*jdbc:.*|.*://.*")
            && ConnectionStrings.passwordsIn(value).findAny().isPresent());
  }

  private static boolean holdsOne(String command, KnownSecrets known) {
    return OPTION.matcher(command).find()
        || known.spellings().stream()
            .filter(secret -> !KnownSecrets.isEveryday(secret))
            .map(secret -> "(?:^|[\\s:='\"]|\\s-\\w)" + Pattern.quote(secret) + "(?![\\w./-])")
            .anyMatch(word -> Pattern.compile(word).matcher(command).find());
  }
}
