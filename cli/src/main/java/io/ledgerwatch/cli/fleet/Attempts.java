package io.ledgerwatch.cli.fleet;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.wire.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;

/**
 * The starts of a fleet's host that ended with no verdict, since it last saw its run move on. Such
 * a host may only have been cut off, so it can be started again. But nobody ends a run that has
 * stalled for good, and so the host must at last end its own part.
 *
 * @param verified how many transfers the run had verified
 * @param spentMillis how long the host has tried since it first gave up there
 */
public record Attempts(long verified, long spentMillis) {
  /**
   * Notes one more such start, and marks the folder as ended if no further one is of use. That is
   * so if the host got back into the run and saw it stand still again, or has looked for it for
   * longer than it can have lasted.
   *
   * @param latest the start that is just ending
   * @param entered whether it got into the run
   * @param longest how long the run can go on without this host
   * @return whether the folder has ended
   */
  public static boolean note(RunFolder folder, Attempts latest, boolean entered, Duration longest)
      throws IOException {
    Optional<Attempts> inVain =
        RunFolder.read(folder.attempts())
            .map(json -> Json.MAPPER.readValue(json, Attempts.class))
            .filter(earlier -> earlier.verified >= latest.verified)
            .map(
                earlier ->
                    new Attempts(earlier.verified, earlier.spentMillis + latest.spentMillis));
    Attempts all = inVain.orElse(new Attempts(latest.verified, 0));
    RunFolder.replaceDurably(folder.attempts(), Json.MAPPER.writeValueAsString(all));
    boolean ends = inVain.isPresent() && (entered || all.spentMillis > longest.toMillis());
    if (ends) {
      Files.writeString(folder.ended(), "");
    }
    return ends;
  }
}
