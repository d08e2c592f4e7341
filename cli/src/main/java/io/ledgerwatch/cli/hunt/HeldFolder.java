package io.ledgerwatch.cli.hunt;

import io.ledgerwatch.cli.node.RunFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The folder of a command that runs for hours. It may be moved meanwhile, and its name be given to
 * another command's folder, in which nothing may be written or deleted.
 *
 * @param name is for users and other processes
 * @param way leads this process to the folder, wherever that is
 */
public record HeldFolder(Path name, Path way) {
  /** Holds the folder that has this name now. */
  public static HeldFolder of(Path name) throws IOException {
    return new HeldFolder(name, new RunFolder(name).held().way());
  }

  /** Where it is now. */
  Path place() throws IOException {
    return isInPlace() ? name : way.toRealPath();
  }

  boolean isInPlace() {
    try {
      return Files.isSameFile(name, way);
    } catch (IOException nothingThere) {
      return false;
    }
  }

  void requireInPlace() throws IOException {
    if (!isInPlace()) {
      throw new IOException("the folder " + name + " was moved or deleted, so no run starts in it");
    }
  }
}
