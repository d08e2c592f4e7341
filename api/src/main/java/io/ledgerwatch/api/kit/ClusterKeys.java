package io.ledgerwatch.api.kit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * The password or key of a throwaway cluster, in a folder that only the run's user can open. The
 * launcher removes the folder when the run ends.
 */
public record ClusterKeys(Path folder) {
  private static final String CERTIFICATE =
      "-genkeypair -alias cluster -keyalg EC -dname CN=ledgerwatch -startdate -3650d"
          + " -validity 7300 -ext bc:c"
          + " -storepass:env STORE_PASSWORD -J-XX:TieredStopAtLevel=1 -J-XX:+UseSerialGC -J-Xmx64m";

  /** The keys of the cluster whose members' folders are in {@code dir}. */
  public static ClusterKeys under(Path dir) {
    return new ClusterKeys(dir.toAbsolutePath().resolve("login"));
  }

  public Path password() {
    return folder.resolve("password");
  }

  public Path certificate() {
    return folder.resolve("cert.pem");
  }

  public Path key() {
    return folder.resolve("key.pem");
  }

  /** The options with which {@link Options#login} finds what {@link #makeLogin} wrote. */
  public Map<String, String> loginOptions() {
    return Map.of("user_file", folder.resolve("user") + "", "password_file", password() + "");
  }

  /** The options with which {@link ClientTls} finds what {@link #makeCertificate} wrote. */
  public Map<String, String> tlsOptions() {
    return Map.of(
        "ca_file", certificate() + "", "cert_file", certificate() + "", "key_file", key() + "");
  }

  /** Gives the new password. It has only hex digits, so it needs no quoting anywhere. */
  public String makeLogin(String user) {
    String password = random();
    write("user", user);
    write("password", password);
    return password;
  }

  /** One certificate for loopback, which is its own authority and serves members and clients. */
  public void makeCertificate() {
    makeCertificate("ip:127.0.0.1,dns:localhost");
  }

  /** The same for other names, as {@code keytool} spells them. */
  public void makeCertificate(String names) {
    String password = random();
    try {
      Path store = create().resolve("cluster.p12");
      List<String> command = new ArrayList<>(List.of(CERTIFICATE.split(" ", -1)));
      command.add(0, Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
      command.addAll(List.of("-ext", "san=" + names, "-keystore", store.toString()));
      ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
      builder.environment().put("STORE_PASSWORD", password);
      Process keytool = builder.start();
      String said = new String(keytool.getInputStream().readAllBytes(), UTF_8);
      if (keytool.onExit().join().exitValue() != 0) {
        throw new IOException("keytool made no certificate: " + said.strip());
      }
      KeyStore made = KeyStore.getInstance(store.toFile(), password.toCharArray());
      Files.delete(store);
      write("cert.pem", pem("CERTIFICATE", made.getCertificate("cluster").getEncoded()));
      write(
          "key.pem",
          pem("PRIVATE KEY", made.getKey("cluster", password.toCharArray()).getEncoded()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Adds a file, and gives its path. */
  public Path write(String name, String text) {
    try {
      Path file = Files.writeString(create().resolve(name), text + "\n");
      return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path create() throws IOException {
    return Files.setPosixFilePermissions(
        Files.createDirectories(folder), PosixFilePermissions.fromString("rwx------"));
  }

  /** A MySQL replica sends only 32 characters of its password. */
  private static String random() {
    byte[] bytes = new byte[16];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private static String pem(String label, byte[] encoded) {
    return "-----BEGIN %s-----\n%s\n-----END %1$s-----"
        .formatted(label, Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded));
  }
}
