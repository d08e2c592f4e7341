package io.ledgerwatch.cli.stores;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No command changes what is not the run's, though a superuser brings careless setups. */
class SharedMysqlIT {
  private static final String ACCOUNTS =
      "CREATE TABLE account (id bigint PRIMARY KEY, balance bigint);\nDELIMITER //\n";

  /** No trial before the load reaches its write to the shop. */
  private static final String LEAKY =
      ACCOUNTS
          + """
          CREATE TRIGGER announce AFTER UPDATE ON account FOR EACH ROW
            IF NEW.id % 10 = 5 THEN INSERT INTO shop.outbox (amount) VALUES (NEW.balance); END IF""";

  @TempDir Path dir;

  @Test
  void onMysql() throws Exception {
    leavesTheShopAlone("mysql", "DROP /* the old one */ DATABASE shop;");
  }

  @Test
  void onMariadb() throws Exception {
    leavesTheShopAlone("mariadb", "CREATE OR REPLACE DATABASE shop; USE shop;");
  }

  private void leavesTheShopAlone(String kind, String afresh) throws Exception {
    try (SharedMysql cluster = new SharedMysql(dir, kind)) {
      cluster.start();
      Visitor visitor = new Visitor(dir, kind, cluster.endpoints(), cluster.password);
      Path setup = dir.resolve("bank.sql");
      String[] plan = {"store.options.setup=" + setup, "store.options.replication=async"};
      List<String> before = cluster.dump();

      for (String careless : List.of(afresh + ACCOUNTS, ACCOUNTS + "CALL shop.announce(1)")) {
        Files.writeString(setup, careless);
        Program.ledgerwatch(dir, Map.of(), "check", "plan.toml", "--set", plan[0]).expect(0);
        String refusal = visitor.doctor(2, plan);
        assertThat(cluster.dump()).isEqualTo(before);
        assertThat(refusal).contains("a setup stays in the run's database");
      }

      Files.writeString(setup, ACCOUNTS);
      visitor.doctor(0, plan);
      assertThat(cluster.dump()).isEqualTo(before);

      Files.writeString(setup, LEAKY);
      assertThat(visitor.doctor(2, plan)).contains("GRANT ALL ON `ledgerwatch`.*");
      assertThat(cluster.dump()).isEqualTo(before);

      Files.writeString(dir.resolve("user"), "confined");
      visitor.run(plan).expect(0);
      assertThat(others(cluster.dump())).isEqualTo(before);
      try (Program killed = visitor.loadedRun(plan)) {
        killed.kill();
      }
      assertThat(others(cluster.dump())).isEqualTo(before);
      visitor.clean(plan);
      assertThat(cluster.dump()).isEqualTo(before);
    }
  }

  /** Less the run's database. */
  private static List<String> others(List<String> dump) {
    return dump.stream().filter(line -> !line.matches("\\d: ledgerwatch")).toList();
  }
}
