package io.ledgerwatch.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.cli.Program;
import io.ledgerwatch.cli.process.Shell;
import java.io.File;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefusedStartTest {
  @TempDir Path dir;

  @Test
  void aStoreThatIsAwayAfterARefusedCheckStillLosesTheRunsSlot() throws Exception {
    assertThat(refusalOf("checks = [{name = 'c', query = 'selec'}]")).contains("bad syntax");

    assertThat(dir.resolve("claimed")).exists();
    Path slot = dir.resolve("claimed/slot");
    Shell.await(() -> Files.notExists(slot), System.nanoTime() + TimeUnit.MINUTES.toNanos(1));
    assertThat(slot).doesNotExist();
  }

  @Test
  void aFollowerThatHidesItsTablesFromAStrangerAsksForItsLogin() throws Exception {
    assertThat(refusalOf("followers = [{name = 'f', kind = 'shy', endpoints = ['b']}]"))
        .contains("no such table", "It is not sent the store's login");
  }

  private String refusalOf(String more) throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        %s
        [store]
        kind = 'shy'
        endpoints = ['a']
        jars = ['%s']
        options = {slot = '%s', user_file = '%s', password_file = '%4$s'}
        """
            .formatted(
                more,
                AbandonedTest.jar(dir, Shy.class),
                dir.resolve("claimed/slot"),
                Files.writeString(dir.resolve("login"), "the-teller")));
    var refused = Program.run(dir, "run plan.toml --out run");
    assertThat(refused.status()).as(refused.errors()).isEqualTo(2);
    return refused.errors();
  }

  /** Its slot is a folder. It shows no tables, and is away when it is to be released. */
  public static final class Shy implements StoreAdapter {
    @Override
    public String name() {
      return "shy";
    }

    @Override
    public Store open(StoreSettings settings) {
      return (Store)
          Proxy.newProxyInstance(
              Store.class.getClassLoader(),
              new Class<?>[] {Store.class},
              (store, method, arguments) ->
                  switch (method.getName()) {
                    case "copies" -> settings.endpoints();
                    case "close" -> null;
                    default ->
                        method.isDefault()
                            ? InvocationHandler.invokeDefault(store, method, arguments)
                            : CompletableFuture.failedFuture(
                                new StoreException(StoreException.Kind.NO_TABLES, "no such table"));
                  });
    }

    @Override
    public Store openFollower(StoreSettings settings) {
      return open(settings);
    }

    @Override
    public List<String> claim(StoreSettings settings, Needs needs) {
      new File(settings.options().get("slot")).mkdirs();
      return List.of();
    }

    @Override
    public boolean takesChecks() {
      return true;
    }

    @Override
    public void prepareCheck(StoreSettings settings, CheckQuery check) {
      throw new IllegalArgumentException("bad syntax");
    }

    @Override
    public void release(StoreSettings settings) {
      throw new StoreException(StoreException.Kind.UNAVAILABLE, "it is failing over");
    }

    @Override
    public void abandon(StoreSettings settings) {
      new File(settings.options().get("slot")).delete();
    }

    @Override
    public void remove(StoreSettings settings) {
      throw new UnsupportedOperationException();
    }
  }
}
