package io.ledgerwatch.api.kit;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The servers that have answered at one endpoint. One that follows another has replaced it. One
 * that comes back after another shows that the endpoint balances over several, so reads there may
 * go back: see {@link io.ledgerwatch.api.CopyState#mayGoBack}. Thread-safe.
 */
public final class Answerers {
  private static final int REMEMBERED = 64;

  private final Set<String> seen = new LinkedHashSet<>();
  private String last = "";
  private boolean balances;

  /** Takes the name that a server gives itself, and says whether another answered before it. */
  public synchronized boolean note(String server) {
    if (server.equals(last)) {
      return false;
    }
    last = server;
    balances |= !seen.add(server);
    if (seen.size() > REMEMBERED) {
      seen.remove(seen.iterator().next());
    }
    return seen.size() > 1;
  }

  /** Keeps only the last server in mind, so that the return of an earlier one shows no balancer. */
  public synchronized void forgetEarlier() {
    seen.removeIf(server -> !server.equals(last));
  }

  public synchronized String last() {
    return last;
  }

  public synchronized boolean balances() {
    return balances;
  }
}
