package io.ledgerwatch.cli.process;

import java.nio.file.Path;
import java.util.Optional;

/** Where one user's runs keep what must be found without their folders. */
public final class UserState {
  private UserState() {}

  public static Path dir() {
    // Java's user.home comes from the password file, where a service account has none.
    Path home = folderIn("HOME").orElse(Path.of("/", System.getProperty("user.home")));
    return folderIn("XDG_STATE_HOME").orElse(home.resolve(".local/state")).resolve("ledgerwatch");
  }

  private static Optional<Path> folderIn(String variable) {
    return Optional.ofNullable(System.getenv(variable)).map(Path::of).filter(Path::isAbsolute);
  }
}
