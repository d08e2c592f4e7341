package io.ledgerwatch.postgresql.cluster;

import io.ledgerwatch.api.kit.AtomicFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** The folder through which the launcher and the servers' scripts talk. Faults leave it alone. */
record Control(Path folder) {
  /** The port at which the primary is reached; empty while there is none. */
  static final String PRIMARY = "primary";

  /** The port at which the harness reaches the latest primary. */
  static final String PRIMARY_FOR_CLIENTS = "primary-for-clients";

  /** A link to the cluster's password, which stays where only the run's user can read it. */
  static final String PASSWORD = "password";

  /** It holds no secret, and a server that runs as another user reads its configuration here. */
  void create(Path password) {
    try {
      Files.createDirectories(folder);
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx--x--x"));
      Files.createSymbolicLink(folder.resolve(PASSWORD), password);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces a file in one step. */
  void write(String name, String text) {
    try {
      Path draft = Files.createTempFile(folder, name, ".new");
      Files.writeString(draft, text + "\n");
      Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-r--r--"));
      AtomicFile.commit(draft, folder.resolve(name), false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The empty string if there is no such file. */
  String read(String name) {
    try {
      return Files.readString(folder.resolve(name)).strip();
    } catch (NoSuchFileException e) {
      return "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
