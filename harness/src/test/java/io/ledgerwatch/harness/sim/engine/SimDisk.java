package io.ledgerwatch.harness.sim.engine;

import io.ledgerwatch.harness.log.disk.Disk;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.ObjIntConsumer;

/** A log node's disk. It outlives the node's process, and can be torn, filled or put back. */
public final class SimDisk implements Disk {
  private static final int SEGMENT_BYTES = 2000;

  private final World world;
  private final Map<Long, byte[]> segments = new TreeMap<>();
  private ObjIntConsumer<byte[]> witness = (bytes, offset) -> {};
  private Runnable powerLoss;
  private int keptSegments = 3;
  private boolean full;
  private boolean stamped;
  private SimDisk archive;

  public SimDisk(World world) {
    this.world = world;
  }

  /** Shows the witness the bytes and the offset of each write, once they are durable. */
  public void watch(ObjIntConsumer<byte[]> newWitness) {
    witness = newWitness;
  }

  /** Keeps only a part of the next write, and runs {@code kill} in the middle of it. */
  public void tearNextWrite(Runnable kill) {
    powerLoss = kill;
  }

  public void setFull(boolean isFull) {
    full = isFull;
  }

  public boolean isFull() {
    return full;
  }

  public Map<Long, byte[]> backup() {
    return Map.copyOf(segments);
  }

  /** Puts back a copy of the files; an empty one wipes the disk. */
  public void restore(Map<Long, byte[]> backup) {
    stamped = false;
    rollBack(backup);
  }

  /** Puts back a snapshot of the whole volume, which leaves no sign. */
  public void rollBack(Map<Long, byte[]> backup) {
    archive = null;
    segments.clear();
    segments.putAll(backup);
  }

  @Override
  public List<Long> segments() {
    return List.copyOf(segments.keySet());
  }

  @Override
  public byte[] read(long segment) {
    return segments.get(segment).clone();
  }

  @Override
  public byte[] peek(long segment, int maxBytes) {
    byte[] bytes = segments.getOrDefault(segment, new byte[0]);
    return Arrays.copyOf(bytes, Math.min(maxBytes, bytes.length));
  }

  @Override
  public Executor background() {
    return Runnable::run;
  }

  @Override
  public void write(long segment, int offset, byte[] bytes, int length) throws IOException {
    boolean fails = full || powerLoss != null;
    int kept = fails ? world.random().nextInt(length + 1) : length;
    byte[] next = Arrays.copyOf(segments.getOrDefault(segment, new byte[0]), offset + kept);
    System.arraycopy(bytes, 0, next, offset, kept);
    segments.put(segment, next);
    witness.accept(Arrays.copyOf(bytes, kept), offset);
    if (powerLoss != null) {
      world.mark("torn write");
      powerLoss.run();
      powerLoss = null;
    } else if (full) {
      world.mark("write to a full disk");
    }
    if (fails) {
      throw new IOException("the write did not finish");
    }
  }

  @Override
  public void delete(long segment) {
    world.mark("segment trimmed");
    segments.remove(segment);
  }

  @Override
  public void stamp() throws IOException {
    if (full) {
      throw new IOException("No space left on device");
    }
    stamped = true;
  }

  @Override
  public boolean isStamped() {
    return stamped;
  }

  @Override
  public SimDisk archive() {
    archive = archive == null ? new SimDisk(world) : archive;
    return archive;
  }

  @Override
  public int segmentBytes() {
    return SEGMENT_BYTES;
  }

  @Override
  public int keptSegments() {
    return keptSegments;
  }

  public void keep(int newKeptSegments) {
    keptSegments = newKeptSegments;
  }
}
