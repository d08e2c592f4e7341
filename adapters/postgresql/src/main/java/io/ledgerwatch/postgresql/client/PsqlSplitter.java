package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.sql.Script;
import io.ledgerwatch.sql.Script.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits a script where {@code psql} would. What is never closed is left to the server to name. */
final class PsqlSplitter {
  private static final String LETTER = "A-Za-z_\\x{80}-\\x{10FFFF}";

  private static final Pattern TOKEN =
      Pattern.compile(
          String.join(
              "|",
              "(?<blank>\\s++|--[^\\n]*+)",
              "/\\*",
              "\\\\[^\\n]*+",
              "[eE]'(?:[^'\\\\]++|\\\\.|'')*+'?",
              "'[^']*+'?",
              "\"[^\"]*+\"?",
              "(?<tag>\\$(?:[%s][%1$s0-9]*+)?\\$).*?(?:\\k<tag>|\\z)".formatted(LETTER),
              "[%s][%1$s0-9$]*+".formatted(LETTER),
              "."),
          Pattern.DOTALL);

  private static final Pattern COMMENT_MARK = Pattern.compile("/\\*|\\*/");
  private static final Pattern INPUT =
      Pattern.compile("[^\\n]*+\\n?(.*?)(?:(?<=\\n)\\\\\\.(?:\\n|\\z)|\\z)", Pattern.DOTALL);

  /** The meta-commands that change only what psql prints or allows. pg_dump writes the first. */
  private static final Pattern HARMLESS =
      Pattern.compile("\\\\((un)?restrict|echo|timing|set\\s+(ON_ERROR_STOP|ECHO|QUIET))\\b");

  private final Script script;
  private final List<Command> commands = new ArrayList<>();
  private int at;
  private int start = -1;
  private int parentheses;

  /** How deep it is in a {@code BEGIN ATOMIC} and its {@code CASE}s. */
  private int blocks;

  private String last = "";

  private PsqlSplitter(Script script) {
    this.script = script;
  }

  static List<Command> split(Script script) {
    return new PsqlSplitter(script).all();
  }

  private List<Command> all() {
    Matcher token = TOKEN.matcher(script.text());
    int end = 0;
    while (token.find(at)) {
      at = token.end();
      String word = token.group();
      if (word.equals("/*")) {
        skipComment(token.start());
      } else if (word.startsWith("\\")) {
        requireHarmless(word, token.start());
      } else if (word.equals(";") && parentheses <= 0 && blocks == 0) {
        finish(end);
      } else if (token.group("blank") == null) {
        start = start < 0 ? token.start() : start;
        end = at;
        nest(word.toLowerCase(Locale.ROOT));
      }
    }
    finish(end);
    return commands;
  }

  private void nest(String word) {
    switch (word) {
      case "(" -> parentheses++;
      case ")" -> parentheses--;
      case "atomic" -> blocks += last.equals("begin") ? 1 : 0;
      case "case" -> blocks += Integer.signum(blocks);
      case "end" -> blocks -= Integer.signum(blocks);
      default -> {}
    }
    last = word;
  }

  private void skipComment(int from) {
    Matcher mark = COMMENT_MARK.matcher(script.text());
    for (int depth = 1; depth > 0; at = mark.end()) {
      if (!mark.find(at)) {
        throw script.refusal(from, "this comment never ends");
      }
      depth += mark.group().equals("/*") ? 1 : -1;
    }
  }

  private void requireHarmless(String line, int offset) {
    if (!HARMLESS.matcher(line).lookingAt()) {
      throw script.refusal(
          offset, line.split("\\s", 2)[0] + " is a command of psql, and a setup holds only SQL");
    }
  }

  private void finish(int end) {
    if (start >= 0) {
      Command command = new Command(start, script.text().substring(start, end), "");
      Matcher input = INPUT.matcher(script.text());
      if (command.is("copy .*\\bfrom stdin") && input.find(at)) {
        command = new Command(start, command.sql(), input.group(1));
        at = input.end();
      }
      commands.add(command);
    }
    start = -1;
    parentheses = 0;
  }
}
