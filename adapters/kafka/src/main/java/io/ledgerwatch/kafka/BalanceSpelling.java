package io.ledgerwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.sql.SqlTable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How a topic spells balances. By default Debezium sends a numeric column as its digits in Base64,
 * and only a schema says where the point is. The first account's balance is known, so it tells the
 * same, with or without schemas.
 *
 * @param scale how many of the digits in Base64 are behind the point
 */
record BalanceSpelling(boolean base64, int scale) {
  private static final int MAX_SCALE = 100;

  static BalanceSpelling learn(String spelled, long balance) {
    return Stream.concat(
            Stream.of(new BalanceSpelling(false, 0)),
            IntStream.rangeClosed(0, MAX_SCALE).mapToObj(scale -> new BalanceSpelling(true, scale)))
        .filter(one -> new String(one.read(spelled), UTF_8).equals(Long.toString(balance)))
        .findFirst()
        .orElse(new BalanceSpelling(false, 0));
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
