package io.ledgerwatch.mariadb.cluster;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.kit.HaltNote;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.mariadb.server.MariaServer;
import io.ledgerwatch.mariadb.server.Product;
import io.ledgerwatch.sql.Connections;
import io.ledgerwatch.sql.Sql;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One member as its operator has it: a superuser's login that no relay cuts, and its script. */
final class TendedServer {
  private static final Duration QUESTION_LIMIT = Duration.ofSeconds(2);
  private static final Duration CLONE_LIMIT = Duration.ofMinutes(10);

  private final String name;
  private final int front;
  private final MariaServer admin;
  private final Orders orders;
  private final HaltNote haltNote;
  private final Connections questions;
  private final Pool background = new Pool("tend", 1, CLONE_LIMIT);
  private CompletableFuture<Void> task = CompletableFuture.completedFuture(null);
  private volatile long doomedLife;

  /** {@code front} is the port that the other members dial. */
  TendedServer(String name, int front, MariaServer admin, Orders orders, HaltNote haltNote) {
    this.haltNote = haltNote;
    this.name = name;
    this.front = front;
    this.admin = admin;
    this.orders = orders;
    questions = admin.connections(QUESTION_LIMIT);
  }

  /** The answers of those that have current data, are not about to be killed, and answer. */
  static <A> Map<TendedServer, A> askEach(
      List<TendedServer> members, Connections.Work<A> question) {
    List<TendedServer> asked =
        members.stream()
            .filter(each -> each.hasData() && !each.orders.isLatest(each.doomedLife))
            .toList();
    Map<TendedServer, A> answers = new LinkedHashMap<>();
    Pool.askEach(asked, each -> each.questions.call(question))
        .forEach((index, answer) -> answers.put(asked.get(index), answer));
    return answers;
  }

  /** Has the first member make an empty database, if none has any. */
  static void createIfAllEmpty(List<TendedServer> members) {
    if (members.stream().allMatch(each -> each.isIdle() && each.orders.awaitsData())) {
      members.get(0).orders.create();
    }
  }

  void disconnect() {
    questions.close();
  }

  String name() {
    return name;
  }

  int front() {
    return front;
  }

  String password() {
    return admin.login().password();
  }

  boolean hasData() {
    return orders.hasData();
  }

  /** Tells the run, which cannot pass once a clone has hidden that. */
  void report(Conflict conflict) {
    haltNote.write(conflict.sentence());
  }

  void discard(String why) {
    orders.discard(why);
  }

  void restart(long life, String why) {
    doomedLife = life;
    orders.restart(life, why);
  }

  /** Begins to give it the donor's data, if it waits for some. */
  void fillFrom(TendedServer donor) {
    if (isIdle() && orders.awaitsData()) {
      begin(
          () -> {
            if (admin.product() == Product.MYSQL) {
              String place = orders.placeForClone().toString();
              donor.admin.once(
                  CLONE_LIMIT, on -> Sql.update(on, "CLONE LOCAL DATA DIRECTORY = ?", place));
            }
            orders.copy(donor.admin.endpoint().port());
          });
    }
  }

  /** Runs slow work beside the operator. If that fails, the operator will see the need again. */
  void begin(Pool.Task work) {
    task = background.run(work);
  }

  boolean isIdle() {
    return task.isDone();
  }

  void run(Duration limit, String query, Object... parameters) {
    admin.once(limit, connection -> Sql.text(connection, query, parameters));
  }

  /**
   * Changes the role of one life. If that fails or hangs, nobody knows how far it came or will yet
   * come, so that life is ended.
   */
  void recast(long life, Duration limit, List<String> statements) {
    try {
      admin.once(
          limit,
          connection -> {
            if (Sql.text(connection, "SELECT 1 FROM dual WHERE @@server_id = ?", life).isEmpty()) {
              throw new StoreException(StoreException.Kind.UNAVAILABLE, name + " has restarted");
            }
            for (String statement : statements) {
              Sql.execute(connection, statement);
            }
            return true;
          });
    } catch (StoreException e) {
      restart(life, "its role could not be changed: " + e.toString().replace(password(), ""));
      throw e;
    }
  }
}
