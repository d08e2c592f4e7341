package io.ledgerwatch.mariadb.server;

import io.ledgerwatch.sql.Script;
import io.ledgerwatch.sql.Script.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits a script where the {@code mariadb} client would. */
public final class MariaSplitter {
  /**
   * A comment that starts with an exclamation mark is code, but for the first line of a MariaDB
   * dump, which no server runs.
   */
  private static final Pattern TOKEN =
      Pattern.compile(
          String.join(
              "|",
              "(?<blank>\\s++|(?:#|--(?=\\s|\\z))[^\\n]*+|/\\*(?!M?!(?!999999)).*?\\*/)",
              "'(?:[^'\\\\]++|\\\\.)*+'?",
              "\"(?:[^\"\\\\]++|\\\\.)*+\"?",
              "`[^`]*+`?",
              "."),
          Pattern.DOTALL);

  private static final Pattern DELIMITER = Pattern.compile("(?i)delimiter[ \\t]++(\\S++)[^\\n]*+");

  private MariaSplitter() {}

  public static List<Command> split(Script script) {
    return statements(script.text());
  }

  static List<Command> statements(String text) {
    List<Command> commands = new ArrayList<>();
    Matcher token = TOKEN.matcher(text);
    Matcher change = DELIMITER.matcher(text);
    String delimiter = ";";
    int start = -1;
    int end = 0;
    for (int at = 0; at <= text.length(); ) {
      if (!token.find(at) || text.startsWith(delimiter, at)) {
        if (start >= 0) {
          commands.add(new Command(start, text.substring(start, end), ""));
        }
        start = -1;
        at += delimiter.length();
      } else if (start < 0 && change.region(at, text.length()).lookingAt()) {
        delimiter = change.group(1);
        at = change.end();
      } else {
        if (token.group("blank") == null) {
          start = start < 0 ? at : start;
          end = token.end();
        }
        at = token.end();
      }
    }
    return commands;
  }
}
