package io.ledgerwatch.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * A user's file of SQL. Each store splits it as its own client would.
 *
 * @param text with no byte order mark, and with Unix line ends
 */
public record Script(Path file, String text) {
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

  public static Script read(Path file) {
    Script none = new Script(file, "");
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw none.refusal("the file is over the limit of 16 MB");
      }
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return new Script(file, text.replaceFirst("^\uFEFF", "").replaceAll("\r\n?", "\n"));
    } catch (CharacterCodingException e) {
      throw none.refusal("the file is not UTF-8 text; save it as UTF-8");
    } catch (NoSuchFileException e) {
      throw none.refusal("no such file");
    } catch (IOException e) {
      throw none.refusal("cannot be read (" + e.getMessage() + ")");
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
