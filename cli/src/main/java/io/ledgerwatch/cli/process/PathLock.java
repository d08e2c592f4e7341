package io.ledgerwatch.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.cli.node.RunFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells runs in other containers that a path is in use, even once its folder is deleted. They see
 * none of this run's processes, but share a folder above it. So one byte of each such folder is
 * locked, which stands for the rest of the path.
 */
final class PathLock implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PathLock.class);

  /**
   * A folder takes only shared locks, and Java cannot ask who holds one. The arguments are {@code
   * hold} or {@code test}, and then each folder with its byte, from the lowest up. Beyond its own
   * mount, the same path may be another folder. The numbers are those of {@code fcntl.h}.
   */
  private static final String SCRIPT =
      """
      my ($F_OFD_GETLK, $F_OFD_SETLK, $F_RDLCK, $F_WRLCK) = (36, 37, 0, 1);
      my ($holds, $mount, @held) = (shift eq 'hold');
      while (my ($path, $byte) = splice @ARGV, 0, 2) {
        open my $folder, '<', $path or next;
        open my $info, '<', '/proc/self/fdinfo/' . fileno $folder;
        my ($its) = grep /^mnt_id/, <$info>;
        last if ($mount //= $its) ne $its;
        my $lock = pack 'ssx4qqx8', $holds ? $F_RDLCK : $F_WRLCK, 0, $byte, 1;
        fcntl $folder, $holds ? $F_OFD_SETLK : $F_OFD_GETLK, $lock or next;
        push @held, $folder if unpack('s', $lock) == $F_RDLCK;
      }
      syswrite STDOUT, @held ? 'y' : 'n';
      <STDIN>;""";

  /** It ends with this process. Without perl it ends at once, and nothing is held. */
  private @Nullable Process helper;

  private boolean held;

  private PathLock(RunFolder folder, String job) {
    List<String> words = new ArrayList<>(List.of("perl", "-e", SCRIPT, job));
    try {
      Path path = folder.root().toFile().getCanonicalFile().toPath();
      for (Path above = path; above != null; above = above.getParent()) {
        UUID hash = UUID.nameUUIDFromBytes(above.relativize(path).toString().getBytes(UTF_8));
        words.addAll(List.of(above.toString(), Long.toString(hash.getMostSignificantBits() >>> 2)));
      }
      helper =
          Tether.KILL.start(
              new ProcessBuilder(words).redirectError(ProcessBuilder.Redirect.DISCARD));
      held = helper.getInputStream().read() == 'y';
    } catch (IOException e) {
      LOG.debug("Runs in other containers are not known", e);
    }
  }

  static PathLock hold(RunFolder folder) {
    return new PathLock(folder, "hold");
  }

  static boolean isHeld(RunFolder folder) {
    try (PathLock test = new PathLock(folder, "test")) {
      return test.held;
    }
  }

  @Override
  public void close() {
    if (helper != null) {
      helper.destroyForcibly().onExit().join();
    }
  }
}
