package io.ledgerwatch.cli.plan;

import io.ledgerwatch.api.kit.KnownSecrets;
import java.util.List;
import java.util.regex.Pattern;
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
          "(?i)(password|_pwd|sst[_-]auth)=(?!\"\"|'')[\\\\'\"]*+[^$`%\\s;]|://[^/\\s:@]*:[^/\\s@$`]+@");

  /** The start of a value that is typed out: no variable, command, further option or pipe. */
  private static final String TYPED = "(?!\"\"|'')[\\\\'\"]*+[^-$`%\\s;|&<>)]";

  /** The options by which the stores' own tools take a password. */
  private static final Pattern OPTION =
      Pattern.compile(
          "(?:\\b(?:mysql|mariadb)[\\w-]*(?: +-[^\\s;|&]+(?: +[^-\\s;|&][^\\s;|&]*)?){0,10}? +-p(?!=|\\d{1,5}\\b)"
              + "|(?:\\bmongo(?:sh|dump|restore|export|import|stat|top)(?: +[^\\s;|&]+){0,20}?|\\bsshpass) +(?:-p|--password) +"
              + "|\\b(?:etcdctl|curl)(?: +[^\\s;|&]+){0,20}? +(?:-u *|--user[ =]+)['\"]?[\\w.@$-]+:"
              + "|\\betcdctl(?: +[^\\s;|&]+){0,20}? +--password +)"
              + TYPED);

  /** As a password, {@code postgres} or {@code 5432} is in a command by chance, and is masked. */
  private static final Pattern EVERYDAY_WORD = Pattern.compile("[a-z]+|\\d+");

  private static final String WHY = "would appear in the report; pass it in the environment";

  private TypedSecrets() {}

  /** A {@code --set} as an error may repeat it: without its value, if that might be a secret. */
  static String repeatable(String assignment) {
    return assignment.matches("(?is).*(passw|passphrase|pwd|secret|token|auth|@).*")
        ? assignment.replaceFirst("(?s)=.*", "=...")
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
    for (String table : List.of("store.commands", "hooks")) {
      tree.at("/" + table.replace('.', '/'))
          .forEachEntry(
              (key, command) -> {
                if (holdsOne(command.asString(), known)) {
                  throw new UsageException(
                      "%s.%s: holds a password, which %s".formatted(table, key, WHY));
                }
              });
    }
  }

  private static boolean holdsOne(String command, KnownSecrets known) {
    return OPTION.matcher(command).find()
        || known.spellings().stream()
            .filter(EVERYDAY_WORD.asMatchPredicate().negate())
            .map(secret -> "(?:^|[\\s:='\"]|\\s-\\w)" + Pattern.quote(secret) + "(?![\\w./-])")
            .anyMatch(word -> Pattern.compile(word).matcher(command).find());
  }
}
