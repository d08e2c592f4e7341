package io.ledgerwatch.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;

/**
 * The launcher that holds a prefix for a run on one machine, as its {@link RunMark} names it.
 *
 * @param folder the id of its folder
 * @param space stands for the processes that number each other alike: those of one container, or of
 *     none, between two boots
 */
public record Holder(String folder, long space, Life launcher) {
  public static Holder current(RunFolder folder) {
    return new Holder(folder.id(), currentSpace(), Life.current());
  }

  /** A fleet's mark names no holder, as no one launcher's end is the run's. */
  public static Optional<Holder> parse(String mark) {
    String[] parts = mark.split(" ", -1);
    return mark.matches("[0-9]+( [0-9]{1,18}){3}")
        ? Life.parse(parts[2] + "." + parts[3])
            .map(life -> new Holder(parts[0], Long.parseLong(parts[1]), life))
        : Optional.empty();
  }

  /** Four numbers, the most that a store takes for a run's row. */
  public String mark() {
    return folder + " " + space + " " + launcher.pid() + " " + launcher.began();
  }

  /** Whether this process would see the launcher. A machine may hide other users' processes. */
  public boolean isInSight() {
    return space == currentSpace() && Life.of(1).isPresent();
  }

  private static long currentSpace() {
    try {
      String text =
          Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
              + Files.readSymbolicLink(Path.of("/proc/self/ns/pid"));
      return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits()
          & ((1L << 59) - 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
