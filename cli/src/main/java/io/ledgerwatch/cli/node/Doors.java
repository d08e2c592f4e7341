package io.ledgerwatch.cli.node;

import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The ports at which each host of a fleet is tried, which are those of its first nodes. */
public final class Doors {
  /** A host that is down usually says so at once. This is for one that is slow. */
  static final Duration TO_ANSWER = Duration.ofSeconds(5);

  /** A fault may have stopped some of a host's nodes. */
  private static final int MOST = 3;

  /** What a plain connection tells of a host. */
  public enum Sign {
    LISTENS,
    /** It can be reached, and has nothing listening. */
    IDLE,
    OUT_OF_REACH
  }

  private final Wiring wiring;
  private final Map<String, List<String>> nodesByHost;

  public Doors(Wiring wiring) {
    this.wiring = wiring;
    nodesByHost =
        wiring.addresses().keySet().stream()
            .collect(
                Collectors.groupingBy(
                    node -> wiring.address(node).host(), LinkedHashMap::new, Collectors.toList()));
  }

  public List<String> hostsWithNodes() {
    return List.copyOf(nodesByHost.keySet());
  }

  /** The nodes whose ports those are. */
  List<String> of(String host) {
    return Objects.requireNonNull(nodesByHost.get(host)).stream().limit(MOST).toList();
  }

  public Sign knock(String host) {
    return of(host).stream()
        .map(this::connect)
        .filter(sign -> sign != Sign.IDLE)
        .findFirst()
        .orElse(Sign.IDLE);
  }

  private Sign connect(String node) {
    try (Socket socket = new Socket()) {
      socket.connect(wiring.resolve(node), (int) TO_ANSWER.toMillis());
      return Sign.LISTENS;
    } catch (IOException e) {
      return e instanceof ConnectException ? Sign.IDLE : Sign.OUT_OF_REACH;
    }
  }
}
