package io.ledgerwatch.cli.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * One process, told from any that gets its id later.
 *
 * @param began in the kernel's ticks since it booted, which no change of the clock moves
 */
public record Life(long pid, long began) {
  /** Makes a shell print its own, as {@code PID.BEGAN}. */
  public static final String OF_SHELL = "$$.$(cut -d' ' -f22 /proc/$$/stat)";

  /** Counted from the field after the program's name, which is the third. */
  private static final int BEGAN_FIELD = 22 - 3;

  public static Life current() {
    return of(ProcessHandle.current().pid()).orElseThrow();
  }

  /** The process that has this id now. One that has ended and was not waited for is none. */
  public static Optional<Life> of(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc/" + pid + "/stat"), ISO_8859_1);
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      return fields[0].matches("[ZX]")
          ? Optional.empty()
          : Optional.of(new Life(pid, Long.parseLong(fields[BEGAN_FIELD])));
    } catch (IOException gone) {
      return Optional.empty();
    }
  }

  /** Reads what {@link #OF_SHELL} gives. */
  public static Optional<Life> parse(String text) {
    String[] parts = text.split("\\.", -1);
    return text.matches("[0-9]{1,18}\\.[0-9]{1,18}")
        ? Optional.of(new Life(Long.parseLong(parts[0]), Long.parseLong(parts[1])))
        : Optional.empty();
  }

  /** It does while it is paused, too. */
  public boolean goesOn() {
    return of(pid).equals(Optional.of(this));
  }
}
