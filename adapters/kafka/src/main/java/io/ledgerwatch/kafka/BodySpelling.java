package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.HexFormat;
import java.util.function.Function;

/** How a topic spells receipts and markers. On MySQL they are bytes, which JSON has no type for. */
enum BodySpelling {
  TEXT(text -> text.getBytes(UTF_8), bytes -> new String(bytes, UTF_8)),
  BASE64(
      text -> Base64.getDecoder().decode(text.replace('-', '+').replace('_', '/')),
      Base64.getEncoder()::encodeToString),
  HEX(HexFormat.of()::parseHex, HexFormat.of()::formatHex);

  @SuppressWarnings("ImmutableEnumChecker") // They hold no state.
  private final Function<String, byte[]> decoder;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Function<byte[], String> encoder;

  BodySpelling(Function<String, byte[]> decoder, Function<byte[], String> encoder) {
    this.decoder = decoder;
    this.encoder = encoder;
  }

  String spell(String body) {
    return encoder.apply(body.getBytes(UTF_8));
  }

  /**
   * A connector may change between the spellings of bytes. Bodies are ASCII, which starts with a
   * digit in hexadecimal and never in Base64. What is spelled otherwise stays as it is, and the
   * audit finds it malformed.
   */
  byte[] read(String spelled) {
    try {
      boolean hex = !spelled.isEmpty() && Character.isDigit(spelled.charAt(0));
      return (this == TEXT ? TEXT : hex ? HEX : BASE64).decoder.apply(spelled);
    } catch (IllegalArgumentException malformed) {
      return spelled.getBytes(UTF_8);
    }
  }
}
