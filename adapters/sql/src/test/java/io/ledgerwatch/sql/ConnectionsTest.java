package io.ledgerwatch.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CopyState;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionsTest {
  private static final CopyState FORWARD = new CopyState("a", "a", "", 0);

  private final Deque<String> servers = new ArrayDeque<>();
  private final Connections connections =
      new Connections("proxy", "who", () -> to(servers.remove()));

  @Test
  void onceAnEndpointHasMovedOnNoCallReachesTheServerBefore() {
    servers.addAll(List.of("a", "a", "b", "b"));
    Connection busy = connections.take();
    Connection alsoBusy = connections.take();
    Connection moved = connections.take();
    List.of(moved, busy, alsoBusy).forEach(each -> connections.giveBack(each, true));

    assertThat(List.of(connections.take(), connections.take()))
        .map(Object::toString)
        .containsOnly("b");
    assertThat(connections.answerers().balances()).isFalse();
  }

  @Test
  void aServerThatComesBackAfterAnotherShowsABalancer() {
    servers.addAll(List.of("a", "b", "a", "b"));
    List<Connection> all =
        List.of(connections.take(), connections.take(), connections.take(), connections.take());
    all.forEach(each -> connections.giveBack(each, true));

    assertThat(connections.answerers().balances()).isTrue();
    assertThat(List.of(connections.take(), connections.take()))
        .as("kept, as any new one could be either")
        .map(Object::toString)
        .containsExactly("b", "a");
  }

  @Test
  void aServerThatComesBackOnceAnotherHasServedForSomeTimeHasFailedBack() {
    long[] nanos = {0};
    connections.keptFor(Duration.ofSeconds(1), () -> nanos[0]);
    for (String server : List.of("a", "b", "a")) {
      servers.add(server);
      assertThat(connections.<String>call(Object::toString)).isEqualTo(server);
      nanos[0] += Duration.ofSeconds(15).toNanos();
    }
    assertThat(connections.answerers().balances()).isFalse();
  }

  @Test
  void aSecondLookFindsThatAnEndpointHasMovedThoughTheOldServerStillAnswers() {
    long[] nanos = {0};
    servers.addAll(List.of("a", "b"));
    connections.keptFor(Duration.ofMinutes(1), () -> nanos[0]).call(Object::toString);
    nanos[0] += Duration.ofSeconds(1).toNanos();
    connections.lookAgain();
    connections.lookAgain();
    assertThat(connections.<String>call(Object::toString)).isEqualTo("b");
  }

  @Test
  void aConnectionThatTheServerIsAboutToEndIsNotUsedAgain() {
    long[] nanos = {0};
    servers.addAll(List.of("a", "a"));
    Connection first = connections.keptFor(Duration.ofNanos(10), () -> nanos[0]).call(on -> on);
    for (int use = 0; use < 3; use++) {
      nanos[0] += 9;
      assertThat(connections.<Connection>call(on -> on)).isSameAs(first);
    }

    nanos[0] += 10;
    assertThat(connections.take()).isNotSameAs(first);
  }

  @Test
  void oneCallerMeetsEveryServerOfAWatchedBalancerAndAllAreOneLife() {
    assertThat(callsThrough(List.of("a", "b", "a", "b"), 100)).containsExactly("a", "b", "a", "b");

    CopyState state = connections.stateOfTheEndpoint(stateOf("a"));
    assertThat(state).isEqualTo(connections.stateOfTheEndpoint(stateOf("b")));
    assertThat(state.life()).isNotEmpty();
    assertThat(state.mayGoBack()).isFalse();
  }

  @Test
  void failoversBehindAWatchedEndpointRemainChangesOfLife() {
    List<String> reached = new ArrayList<>();
    List.of("a", "b", "a", "b", "a").forEach(one -> reached.addAll(Collections.nCopies(8, one)));

    callsThrough(reached, 2000);

    assertThat(connections.stateOfTheEndpoint(stateOf("a"))).isEqualTo(stateOf("a"));
  }

  @Test
  void aWatchedEndpointThatKeepsToOneServerGetsANewConnectionEveryTwoSeconds() {
    callsThrough(Collections.nCopies(100, "a"), 100);

    assertThat(100 - servers.size()).as("connections in ten seconds").isEqualTo(16 + 4);
  }

  @Test
  void aMemberThatMovesOnOnceIsHeldToItsPastFromTheFirstRead() {
    callsThrough(List.of("a", "b"), 100);

    assertThat(connections.stateOfAMember(FORWARD)).isEqualTo(FORWARD);
    assertThat(connections.stateOfAMember(CopyState.UNKNOWN).mayGoBack())
        .as("unless no token shows the move")
        .isTrue();
  }

  @Test
  void aMemberThatLeadsBackToAServerMayGoBackHoweverLongItsCallerStandsStill() {
    callsThrough(List.of("a", "b", "a", "a"), 60_000);

    CopyState state = connections.stateOfAMember(FORWARD);
    assertThat(state.mayGoBack()).isTrue();
    assertThat(List.of(state.life(), state.tail())).doesNotContain("a");
  }

  @Test
  void aMemberThatHasSettledKeepsNoStrayConnectionAndIsHeldToItsPastAgain() {
    long[] nanos = {0};
    connections.watchForABalancer(() -> nanos[0]);
    servers.addAll(List.of("a", "b", "a", "b", "a"));
    Stream.generate(connections::take)
        .limit(5)
        .toList()
        .forEach(each -> connections.giveBack(each, true));
    servers.addAll(Collections.nCopies(40, "a"));
    for (int turn = 0; turn < 30; turn++) {
      assertThat(connections.stateOfAMember(FORWARD).mayGoBack()).isTrue();
      nanos[0] += Duration.ofMillis(100).toNanos();
      connections.call(Object::toString);
    }

    assertThat(connections.stateOfAMember(FORWARD)).isEqualTo(FORWARD);
    assertThat(Stream.generate(connections::take).limit(5)).map(Object::toString).containsOnly("a");
  }

  /** Makes as many calls as there are servers for new connections, and says who answered. */
  private List<String> callsThrough(List<String> reached, long apartMillis) {
    long[] nanos = {0};
    servers.addAll(reached);
    connections.watchForABalancer(() -> nanos[0]);
    List<String> answered = new ArrayList<>();
    while (answered.size() < reached.size()) {
      answered.add(connections.call(Object::toString));
      nanos[0] += Duration.ofMillis(apartMillis).toNanos();
    }
    return answered;
  }

  private static CopyState stateOf(String server) {
    return new CopyState(server, server, "", 0, true);
  }

  /** A connection that answers any query with one row: its server's name. */
  private static Connection to(String server) {
    boolean[] read = {false};
    ResultSet row =
        fake(ResultSet.class, call -> call.equals("next") ? (Object) (read[0] ^= true) : server);
    PreparedStatement query = fake(PreparedStatement.class, call -> row);
    return fake(Connection.class, call -> call.equals("toString") ? server : query);
  }

  private static <T> T fake(Class<T> type, Function<String, Object> answers) {
    return type.cast(
        Proxy.newProxyInstance(
            ConnectionsTest.class.getClassLoader(),
            new Class<?>[] {type},
            (self, method, arguments) -> answers.apply(method.getName())));
  }
}
