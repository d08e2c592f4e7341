package io.ledgerwatch.postgresql;

import io.ledgerwatch.api.BankStatement;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport.Count;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.postgresql.client.Members;
import io.ledgerwatch.postgresql.client.PostgresServer;
import io.ledgerwatch.sql.Reads;
import io.ledgerwatch.sql.Shelter;
import io.ledgerwatch.sql.SqlSnapshot;
import io.ledgerwatch.sql.SqlStatements;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Adds the run's statements to a store on PostgreSQL servers, however its history is read. */
final class WithStatements extends ForwardingStore {
  private final Map<String, Count> counts = new ConcurrentHashMap<>();
  private final List<BankStatement> statements = new ArrayList<>();
  private final List<Pool> threads = new ArrayList<>();
  private final Members members;

  /** It closes the members with the store. */
  WithStatements(Store store, Members members, StoreSettings settings) {
    super(store);
    this.members = members;
    for (PostgresServer server : members.servers()) {
      String copy = BlockingStore.copyName(threads.size());
      Pool own = new Pool(copy + "-statement", 2, PostgresServer.USUAL);
      threads.add(own);
      for (Ingredient one : settings.ingredients()) {
        // A shelter holds cleanup back, and a race with cleanup is what a drawn statement looks
        // for.
        Shelter.Maker shelters =
            snapshot ->
                one.routine() || !settings.owned()
                    ? StandbyShelter.over(snapshot, members)
                    : Shelter.NONE;
        new SqlStatements(
                server.layout(),
                PostgresIngredients.sql(server.layout()),
                () ->
                    SqlSnapshot.open(
                        server.reads(),
                        own,
                        new Reads(server.layout()),
                        connection -> false,
                        shelters),
                counts)
            .among(List.of(one), copy)
            .forEach(statements::add);
      }
    }
  }

  @Override
  public List<BankStatement> statements() {
    return List.copyOf(statements);
  }

  @Override
  public Map<String, Count> spellingCounts() {
    Map<String, Count> all = new HashMap<>(super.spellingCounts());
    all.putAll(counts);
    return all;
  }

  @Override
  public void close() {
    super.close();
    threads.forEach(Pool::close);
    members.close();
  }
}
