package io.ledgerwatch.api.kit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Whom a client trusts and who it says it is, from the PEM files that the options name. */
public record ClientTls(KeyManagerFactory keys, TrustManagerFactory trust) {
  /** Empty unless {@code tls} is true or a file is named. */
  public static Optional<ClientTls> of(Options options) {
    if (!asked(options)) {
      return Optional.empty();
    }
    try {
      return Optional.of(new ClientTls(keys(options), trust(options)));
    } catch (GeneralSecurityException | IOException e) {
      throw unusable(e);
    }
  }

  /** Whether the options ask for TLS. It reads no file. */
  public static boolean asked(Options options) {
    return options.flag("tls")
        || Stream.of("ca_file", "cert_file", "key_file")
            .anyMatch(name -> options.text(name).isPresent());
  }

  public SSLContext context() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw unusable(e);
    }
  }

  private static TrustManagerFactory trust(Options options)
      throws GeneralSecurityException, IOException {
    KeyStore authorities = null; // The JDK's own.
    if (options.text("ca_file").isPresent()) {
      authorities = emptyStore();
      for (Certificate certificate : certificates(options, "ca_file")) {
        authorities.setCertificateEntry("ca-" + authorities.size(), certificate);
      }
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    return trust;
  }

  private static KeyManagerFactory keys(Options options)
      throws GeneralSecurityException, IOException {
    KeyStore identity = emptyStore();
    if (options.text("cert_file").isPresent() || options.text("key_file").isPresent()) {
      Certificate[] chain = certificates(options, "cert_file");
      Matcher key =
          blocks("PRIVATE KEY", options.file("key_file").or(() -> options.file("cert_file")));
      if (!key.find()) {
        throw Options.bad(
            "key_file",
            "must name an unencrypted PKCS #8 key; `openssl pkcs8 -topk8 -nocrypt` makes one");
      }
      PKCS8EncodedKeySpec encoded =
          new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(key.group(1)));
      KeyFactory factory = KeyFactory.getInstance(chain[0].getPublicKey().getAlgorithm());
      identity.setKeyEntry("client", factory.generatePrivate(encoded), new char[0], chain);
    }
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(identity, new char[0]);
    return keys;
  }

  private static Certificate[] certificates(Options options, String name)
      throws CertificateException {
    String pem =
        blocks("CERTIFICATE", options.file(name))
            .results()
            .map(block -> block.group() + "\n")
            .reduce("", String::concat);
    if (pem.isEmpty()) {
      throw Options.bad(name, "must name a file of PEM certificates");
    }
    return CertificateFactory.getInstance("X.509")
        .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)))
        .toArray(Certificate[]::new);
  }

  private static Matcher blocks(String label, Optional<String> pem) {
    return Pattern.compile("-----BEGIN " + label + "-----([^-]+)-----END " + label + "-----")
        .matcher(pem.orElse(""));
  }

  /** It never leaves memory. PKCS #12 would spend 20,000 rounds of hashing to wrap its key. */
  private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }

  private static IllegalArgumentException unusable(Exception cause) {
    return new IllegalArgumentException("the store's TLS files cannot be used: " + cause, cause);
  }
}
