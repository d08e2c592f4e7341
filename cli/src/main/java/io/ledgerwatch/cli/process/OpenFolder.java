package io.ledgerwatch.cli.process;

import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Structure;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A folder whose bytes can be locked. A folder takes only shared locks, which never conflict, and
 * Java cannot ask who holds one. The numbers are those of Linux's {@code fcntl.h}.
 */
final class OpenFolder implements AutoCloseable {
  private static final int O_CLOEXEC = 0x80000;
  private static final int F_OFD_GETLK = 36;
  private static final int F_OFD_SETLK = 37;
  private static final short F_RDLCK = 0;
  private static final short F_WRLCK = 1;
  private static final LibC C = load();

  /** JNA implements it. */
  public interface LibC extends Library {
    int open(String path, int flags, Object... mode);

    int fcntl(int descriptor, int command, Object... argument);

    int close(int descriptor);
  }

  /** A {@code struct flock} for one byte. */
  @Structure.FieldOrder({"type", "whence", "start", "length", "pid"})
  public static final class Flock extends Structure {
    public short type;
    public short whence;
    public long start;
    public long length = 1;
    public int pid;

    Flock(short type, long start) {
      this.type = type;
      this.start = start;
    }
  }

  private final int descriptor;

  private OpenFolder(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Empty if it does not exist, or is not ours to read. */
  static Optional<OpenFolder> of(Path folder) {
    int descriptor = C.open(folder.toString(), O_CLOEXEC);
    return descriptor < 0 ? Optional.empty() : Optional.of(new OpenFolder(descriptor));
  }

  /** Until this is closed, or the process ends. */
  void lock(long offset) {
    C.fcntl(descriptor, F_OFD_SETLK, new Flock(F_RDLCK, offset));
  }

  boolean isLocked(long offset) {
    Flock inTheWay = new Flock(F_WRLCK, offset);
    C.fcntl(descriptor, F_OFD_GETLK, inTheWay);
    return inTheWay.type == F_RDLCK;
  }

  /** Equal for the folders of one mount. */
  List<String> mount() {
    String info = Meter.read(Path.of("/proc/self/fdinfo", Integer.toString(descriptor)));
    return info.lines().filter(line -> line.startsWith("mnt_id")).toList();
  }

  @Override
  public void close() {
    C.close(descriptor);
  }

  /** The build unpacks JNA's native part beside its jar, as temporary folders may be noexec. */
  private static LibC load() {
    String jar = Platform.class.getProtectionDomain().getCodeSource().getLocation().toString();
    Path part = Path.of(URI.create(jar)).resolveSibling("com/sun/jna/" + Platform.RESOURCE_PREFIX);
    System.setProperty("jna.boot.library.path", part.toString());
    return Native.load(Platform.C_LIBRARY_NAME, LibC.class);
  }
}
