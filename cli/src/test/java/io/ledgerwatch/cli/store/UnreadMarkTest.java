package io.ledgerwatch.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.cli.Program;
import java.io.File;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreadMarkTest {
  @Test
  void cleanRemovesNothingWhileItCannotReadTheMark(@TempDir Path dir) throws Exception {
    Path rows = Files.createFile(dir.resolve("rows"));
    Files.writeString(
        dir.resolve("plan.toml"),
        "store = {kind = 'failing-over', endpoints = ['a'], jars = ['%s']}"
            .formatted(AbandonedTest.jar(dir, FailingOver.class)));
    var refused = Program.run(dir, "clean plan.toml");
    assertThat(refused.status()).isEqualTo(2);
    assertThat(refused.errors()).contains("it has no leader", "--force");
    assertThat(rows).as("the rows are kept").exists();
    assertThat(Program.run(dir, "clean plan.toml --force").status()).isZero();
    assertThat(rows).doesNotExist();
  }

  /** It fails reads, and is back in time for the removal. */
  public static final class FailingOver implements StoreAdapter {
    @Override
    public String name() {
      return "failing-over";
    }

    @Override
    public Store open(StoreSettings settings) {
      return (Store)
          Proxy.newProxyInstance(
              Store.class.getClassLoader(),
              new Class<?>[] {Store.class},
              (store, method, arguments) ->
                  CompletableFuture.failedFuture(
                      new StoreException(StoreException.Kind.UNAVAILABLE, "it has no leader")));
    }

    @Override
    public List<String> claim(StoreSettings settings, Needs needs) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void remove(StoreSettings settings) {
      new File("rows").delete();
    }
  }
}
