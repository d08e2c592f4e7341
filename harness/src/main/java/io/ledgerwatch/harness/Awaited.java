package io.ledgerwatch.harness;

import java.util.ArrayList;
import java.util.List;

/** Gathers, for a node's log, the things that some work still waits for. */
public final class Awaited {
  private final List<String> things = new ArrayList<>();

  public Awaited unless(boolean done, String thing) {
    if (!done) {
      things.add(thing);
    }
    return this;
  }

  @Override
  public String toString() {
    return things.isEmpty() ? "nothing" : String.join("; ", things);
  }
}
