import java.io.*;
import java.nio.channels.FileLock;
import java.util.*;
import java.util.function.BooleanSupplier;

/** Line n of the file is the commit with version n: name=value pairs, separated by tabs. */
class FileDb {
  private final RandomAccessFile file;
  private final List<Map<String, String>> commits = new ArrayList<>();
  private final TreeMap<String, TreeMap<Long, String>> rows = new TreeMap<>();

  FileDb(String path) {
    try {
      file = new RandomAccessFile(path, "rw");
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot open " + path, e); // Refuses the plan.
    }
  }

  synchronized long newest() {
    return commit(() -> false, Map.of()).newest();
  }

  synchronized String get(String name, long version) {
    var entry = rows.getOrDefault(name, new TreeMap<>()).floorEntry(version);
    return entry == null ? null : entry.getValue();
  }

  synchronized String nameAfter(String name, boolean included) {
    return included ? rows.ceilingKey(name) : rows.higherKey(name);
  }

  synchronized Map<String, String> changesAt(long version) {
    return commits.get((int) version - 1);
  }

  record Result(boolean committed, long newest) {}

  /** Catches up with the other processes, then appends if the condition holds. */
  synchronized Result commit(BooleanSupplier condition, Map<String, String> writes) {
    try (FileLock lock = file.getChannel().lock()) {
      byte[] unread = new byte[(int) (file.length() - file.getFilePointer())];
      file.readFully(unread);
      new String(unread).lines().forEach(this::apply);
      boolean holds = condition.getAsBoolean() && !writes.isEmpty();
      if (holds) {
        String line = String.join("\t", writes.entrySet().stream().map(Object::toString).toList());
        file.write((line + "\n").getBytes());
        apply(line);
      }
      return new Result(holds, commits.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void apply(String line) {
    Map<String, String> writes = new HashMap<>();
    commits.add(writes);
    for (String pair : line.split("\t")) {
      String[] parts = pair.split("=", 2);
      writes.put(parts[0], parts[1]);
      rows.computeIfAbsent(parts[0], name -> new TreeMap<>()).put((long) commits.size(), parts[1]);
    }
  }
}
