package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.sql.SqlTable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * How a topic spells balances. By default Debezium sends a numeric column as its digits in Base64,
 * and only a schema says where the point is. Without one, a balance that is known tells the same.
 *
 * @param scale how many of the digits in Base64 are behind the point
 */
record BalanceSpelling(boolean base64, int scale) {
  private static final int MAX_SCALE = 100;

  static final BalanceSpelling PLAIN = new BalanceSpelling(false, 0);

  /** As a column's schema says. Only Connect's decimals have a scale as a parameter of bytes. */
  static BalanceSpelling of(JsonNode column) {
    return column.path("type").asString("").equals("bytes")
        ? new BalanceSpelling(true, column.path("parameters").path("scale").asInt(0))
        : PLAIN;
  }

  static Stream<BalanceSpelling> all() {
    return Stream.concat(
        Stream.of(PLAIN),
        IntStream.rangeClosed(0, MAX_SCALE).mapToObj(scale -> new BalanceSpelling(true, scale)));
  }

  static BalanceSpelling learn(String spelled, long balance) {
    return all().filter(one -> one.spells(balance, spelled)).findFirst().orElse(PLAIN);
  }

  boolean spells(long balance, String spelled) {
    return new String(read(spelled), UTF_8).equals(Long.toString(balance));
  }

  /** What is no number stays as it is, and the audit finds it malformed. */
  byte[] read(String spelled) {
    return SqlTable.ACCOUNT.read(
        base64 && !spelled.equals("NULL") ? ofBase64(spelled, scale) : spelled);
  }

  static String ofBase64(String digits, int scale) {
    try {
      return new BigDecimal(new BigInteger(Base64.getDecoder().decode(digits)), scale).toString();
    } catch (IllegalArgumentException malformed) {
      return digits;
    }
  }
}
