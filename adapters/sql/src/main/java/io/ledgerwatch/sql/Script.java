package io.ledgerwatch.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * A user's file of SQL. Each store splits it as its own client would.
 *
 * @param text with no byte order mark, and with Unix line ends
 */
public record Script(Path file, String text, List<Command> commands) {
  private static final int MAX_BYTES = 16 << 20;

  /**
   * One statement, from its first word on, with no delimiter.
   *
   * @param offset where in the script it starts
   * @param input the rows that follow it in the file, if it reads some
   */
  public record Command(int offset, String sql, String input) {
    /** Whether it starts with these words, in any case. A space stands for any white space. */
    public boolean is(String pattern) {
      return Pattern.compile("(?is)(?:" + pattern.replace(" ", "\\s+") + ")(?![\\w$])")
          .matcher(sql)
          .lookingAt();
    }
  }

  /** {@code splitter} is given the script with no commands yet. */
  public static Script read(Path file, Function<Script, List<Command>> splitter) {
    String text = textOf(file);
    return new Script(file, text, splitter.apply(new Script(file, text, List.of())));
  }

  /** Names the line of the function {@code transfer}, if it has one. */
  public IllegalArgumentException atFunction(String why) {
    return commands.stream()
        .filter(each -> each.is("create [^(]*(function|procedure) ([^(]*\\.)?[\"`]?transfer"))
        .findFirst()
        .map(each -> refusal(each.offset(), why))
        .orElseGet(() -> refusal(why));
  }

  public IllegalArgumentException wrongSignature(String said, LedgerNames names, boolean fees) {
    boolean keyed = names.accountKey().isPresent();
    String account = keyed ? "KEY" : "bigint";
    return atFunction(
        "%s; the style custom calls transfer(id text, source %s, target %2$s, amount bigint%s) returns boolean%s"
            .formatted(
                said,
                account,
                fees ? ", fee_account " + account + ", fee bigint" : "",
                keyed
                    ? ", where KEY is uuid or text, since store.options.account_key is set"
                    : ""));
  }

  public IllegalArgumentException takesName(SqlTable own) {
    return refusal("it makes " + own.label() + ", a name that Ledgerwatch needs itself");
  }

  /** Refuses a table of accounts that has rows. */
  public void requireEmpty(Connection connection, Dialect names) throws SQLException {
    String table = names.name(SqlTable.ACCOUNT);
    if (Sql.text(connection, "SELECT 1 FROM " + table + " LIMIT 1").isPresent()) {
      throw refusal("it leaves rows in " + table + ", which Ledgerwatch fills itself");
    }
  }

  /**
   * Refuses a column of the accounts that is not there, or has another type.
   *
   * @param types joined by {@code |}
   */
  public void requireType(String option, String column, Optional<String> type, String types) {
    if (type.isEmpty()) {
      throw refusal(
          "the table of accounts has no column %s; name yours in store.options.%s"
              .formatted(column, option));
    }
    if (!type.get().matches(types)) {
      throw refusal(
          "the accounts' column %s is %s, and must be one of: %s%s"
              .formatted(
                  column,
                  type.get(),
                  types.replace("|", ", "),
                  option.equals("account_id")
                      ? "; name a key of UUIDs or text in store.options.account_key instead"
                      : ""));
    }
  }

  private static String textOf(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw refusal(file.toString(), "the file is over the limit of 16 MB");
      }
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return text.replaceFirst("^\uFEFF", "").replaceAll("\r\n?", "\n");
    } catch (CharacterCodingException e) {
      throw refusal(file.toString(), "the file is not UTF-8 text; save it as UTF-8");
    } catch (NoSuchFileException e) {
      throw refusal(file.toString(), "no such file");
    } catch (IOException e) {
      throw refusal(file.toString(), "cannot be read (" + e.getMessage() + ")");
    }
  }

  public IllegalArgumentException refusal(String why) {
    return refusal(file.toString(), why);
  }

  /** Names the line of a place in the text. */
  public IllegalArgumentException refusal(int offset, String why) {
    long line = 1 + text.chars().limit(offset).filter(each -> each == '\n').count();
    return refusal(file + ", line " + line, why);
  }

  private static IllegalArgumentException refusal(String place, String why) {
    return new IllegalArgumentException(
        ("store.options.setup: " + place + ": " + why).replaceAll("\\p{Cntrl}+", " "));
  }
}
