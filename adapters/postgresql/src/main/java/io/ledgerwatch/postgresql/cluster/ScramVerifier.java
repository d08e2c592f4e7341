package io.ledgerwatch.postgresql.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * What a server keeps of a throwaway cluster's password (RFC 5802). That is 128 random bits, which
 * neither salt nor rounds make harder to guess. So it has one round, where PostgreSQL's own 4,096
 * cost each new connection milliseconds.
 */
final class ScramVerifier {
  private static final String SALT = "ledgerwatch";

  private ScramVerifier() {}

  static String of(String password) {
    try {
      byte[] salted = hmac(password.getBytes(UTF_8), SALT + "\0\0\0\1");
      byte[] stored = MessageDigest.getInstance("SHA-256").digest(hmac(salted, "Client Key"));
      return "SCRAM-SHA-256$1:%s$%s:%s"
          .formatted(text(SALT.getBytes(UTF_8)), text(stored), text(hmac(salted, "Server Key")));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static byte[] hmac(byte[] key, String message) throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
    return mac.doFinal(message.getBytes(UTF_8));
  }

  private static String text(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
