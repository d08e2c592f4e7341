package io.ledgerwatch.api.kit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A server's release, such as 3.4.23. */
public record Release(int major, int minor, int patch) {
  private static final Pattern FORM =
      Pattern.compile("([0-9]{1,6})\\.([0-9]{1,6})(?:\\.([0-9]{1,6}))?");
  private static final Comparator<Release> ORDER =
      Comparator.comparingInt(Release::major)
          .thenComparingInt(Release::minor)
          .thenComparingInt(Release::patch);

  /** The first release that a text names. */
  public static Optional<Release> in(String text) {
    Matcher found = FORM.matcher(text);
    return found.find()
        ? Optional.of(
            new Release(
                Integer.parseInt(found.group(1)),
                Integer.parseInt(found.group(2)),
                found.group(3) == null ? 0 : Integer.parseInt(found.group(3))))
        : Optional.empty();
  }

  /** What a program prints for a flag such as {@code --version}, within ten seconds. */
  public static String ask(String... command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS).execute(process::destroyForcibly);
      return new String(process.getInputStream().readNBytes(1 << 20), UTF_8);
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot run " + command[0] + ": " + e.getMessage(), e);
    }
  }

  public boolean isBelow(Release other) {
    return ORDER.compare(this, other) < 0;
  }

  /** Refuses the plan if {@code who}, which runs this release, is too old. */
  public void require(Release lowest, String who) {
    if (isBelow(lowest)) {
      throw new IllegalArgumentException(
          "%s is release %s, and Ledgerwatch needs %s or later"
              .formatted(who, this, lowest.shortest()));
    }
  }

  /** With no last part if that is 0, as in "8.4". */
  public String shortest() {
    return patch == 0 ? major + "." + minor : toString();
  }

  @Override
  public String toString() {
    return major + "." + minor + "." + patch;
  }
}
