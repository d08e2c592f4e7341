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

  static final String PASSWORD = "password";

  /** Only its owner may look inside: it holds the superuser's password. */
  void create() {
    try {
      Files.createDirectories(folder);
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces a file in one step. */
  void write(String name, String text) {
    try {
      Path draft = Files.createTempFile(folder, name, ".new");
      Files.writeString(draft, text + "\n");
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
