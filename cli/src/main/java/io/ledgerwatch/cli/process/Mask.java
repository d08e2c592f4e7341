package io.ledgerwatch.cli.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.kit.KnownSecrets;
import java.util.Arrays;
import java.util.List;

/**
 * Puts stars in place of the secrets in output that comes in pieces. A piece may end inside a
 * secret, so an end that could begin one is held back.
 */
final class Mask {
  private final KnownSecrets secrets;

  /** The latest bytes as they came, a character for each. */
  private String recent = "";

  /** How many of those have not been given out. */
  private int held;

  Mask(KnownSecrets secrets) {
    this.secrets = secrets;
  }

  /** Takes a piece, and gives what may be shown now. */
  byte[] pass(byte[] piece) {
    return advance(piece, true);
  }

  /**
   * Gives what was held back, for when the writer may have ended. It can have been cut off inside a
   * secret, or go on with the rest, and both parts are masked.
   */
  byte[] settle() {
    return held == 0 ? new byte[0] : advance(new byte[0], false);
  }

  private byte[] advance(byte[] piece, boolean mayHold) {
    List<String> spellings =
        secrets.spellings().stream()
            .map(each -> new String(each.getBytes(UTF_8), ISO_8859_1))
            .toList();
    String text = recent + new String(piece, ISO_8859_1);
    byte[] shown = text.getBytes(ISO_8859_1);
    int begun = 0;
    int longest = 0;
    for (String secret : spellings) {
      for (int at = text.indexOf(secret); at >= 0; at = text.indexOf(secret, at + 1)) {
        Arrays.fill(shown, at, at + secret.length(), (byte) '*');
      }
      begun = Math.max(begun, startAtEnd(secret, text));
      longest = Math.max(longest, secret.length());
    }
    if (!mayHold && begun >= KnownSecrets.SHORTEST) {
      Arrays.fill(shown, shown.length - begun, shown.length, (byte) '*');
    }
    int from = recent.length() - held;
    held = mayHold ? Math.min(begun, text.length() - from) : 0;
    // A byte that is held may also be the last of a whole secret.
    recent = text.substring(Math.max(0, text.length() - 2 * longest));
    return Arrays.copyOfRange(shown, from, shown.length - held);
  }

  /** The length of the longest start of a secret, short of all of it, with which a text ends. */
  private static int startAtEnd(String secret, String text) {
    int length = Math.min(secret.length() - 1, text.length());
    while (!text.regionMatches(text.length() - length, secret, 0, length)) {
      length--;
    }
    return length;
  }
}
