package io.ledgerwatch.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.cli.Program;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FollowedStoreTest {
  @Test
  void aUsersClusterIsOpenedWithWhatItsAdapterAddedForTheFollowers(@TempDir Path dir)
      throws Exception {
    Files.writeString(
        dir.resolve("plan.toml"),
        """
        followers = [{name = 'f', kind = 'gated', endpoints = ['b']}]
        store = {kind = 'gated', endpoints = ['a'], jars = ['%s']}
        """
            .formatted(AbandonedTest.jar(dir, Gated.class)));
    assertThat(Program.run(dir, "run plan.toml --out run").errors()).contains("the gate is on");
  }

  /** It refuses to open, and says whether it was given the option for followers. */
  public static final class Gated implements StoreAdapter {
    @Override
    public String name() {
      return "gated";
    }

    @Override
    public StoreSettings withFollowers(StoreSettings settings) {
      return settings.withOptions(Map.of("gate", "on"));
    }

    @Override
    public Store open(StoreSettings settings) {
      throw new IllegalArgumentException(
          "the gate is " + settings.options().getOrDefault("gate", "off"));
    }

    @Override
    public Store openFollower(StoreSettings settings) {
      return open(settings);
    }

    @Override
    public List<String> claim(StoreSettings settings, Needs needs) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void remove(StoreSettings settings) {}
  }
}
