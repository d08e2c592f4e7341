package io.ledgerwatch.api.kit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Takes root's capabilities from a throwaway server. Other users have none to take. */
public final class Confinement {
  private Confinement() {}

  /** Whether this process is root's, on Linux. */
  public static boolean applies() {
    try {
      return System.getProperty("os.name").equals("Linux")
          && Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Words to put before a command.
   *
   * @param more further options of {@code setpriv}
   */
  public static List<String> words(String... more) {
    return setpriv("-all", more);
  }

  /** The same, for a server that cannot do without one capability. */
  public static List<String> keeping(String capability) {
    return setpriv("-all,+" + capability);
  }

  /** Refuses a program or folder that lies behind one which a confined server cannot enter. */
  public static void requireReach(List<String> words, Path path) {
    if (words.isEmpty()) {
      return;
    }
    Stream<String> test = Stream.of("sh", "-c", "test -x \"$0\" && echo yes", path.toString());
    String said = Release.ask(Stream.concat(words.stream(), test).toArray(String[]::new));
    if (!said.strip().equals("yes")) {
      throw new IllegalArgumentException(
          ("a throwaway server gets none of root's capabilities, so it cannot reach %s; put that"
                  + " where every user may enter, such as under /var/tmp or /opt. %s")
              .formatted(path, said)
              .strip());
    }
  }

  private static List<String> setpriv(String kept, String... more) {
    // A change of user would clear the signal that ends a server with its launcher.
    Stream<String> always =
        Stream.of(
            "setpriv",
            "--pdeathsig=keep",
            "--no-new-privs",
            "--inh-caps=-all",
            "--bounding-set=" + kept);
    return applies() ? Stream.concat(always, Stream.of(more)).toList() : List.of();
  }
}
