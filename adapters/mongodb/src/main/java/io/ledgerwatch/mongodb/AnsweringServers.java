package io.ledgerwatch.mongodb;

import com.mongodb.event.CommandListener;
import com.mongodb.event.CommandSucceededEvent;
import com.mongodb.event.ConnectionClosedEvent;
import com.mongodb.event.ConnectionPoolListener;
import io.ledgerwatch.api.kit.Answerers;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Notes which server gives each answer at one endpoint. A balancer picks a server for each
 * connection, and only the reply to a hello says which. Thread-safe.
 */
final class AnsweringServers implements CommandListener, ConnectionPoolListener {
  private final Answerers answerers;

  /** The process behind each open connection, by the driver's number for it. */
  private final Map<Long, String> lives = new ConcurrentHashMap<>();

  /** The driver tells a listener of a reply on the thread that asked. */
  private static final ThreadLocal<Boolean> BY_A_STRANGER = ThreadLocal.withInitial(() -> false);

  AnsweringServers(Answerers answerers) {
    this.answerers = answerers;
  }

  /** Whether this thread's last answer came on a connection that has carried no hello yet. */
  static boolean lastWasUnknown() {
    return BY_A_STRANGER.get();
  }

  @Override
  public void commandSucceeded(CommandSucceededEvent event) {
    long connection = event.getConnectionDescription().getConnectionId().getLocalValue();
    if (event.getCommandName().equals("hello")
        && event.getResponse().containsKey("topologyVersion")) {
      lives.put(connection, ReplicaSet.life(event.getResponse()));
    }
    String life = lives.get(connection);
    BY_A_STRANGER.set(life == null);
    if (life != null) {
      answerers.note(life);
    }
  }

  @Override
  public void connectionClosed(ConnectionClosedEvent event) {
    lives.remove(event.getConnectionId().getLocalValue());
  }
}
