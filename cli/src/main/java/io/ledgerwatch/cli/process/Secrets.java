package io.ledgerwatch.cli.process;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ClusterKeys;
import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.Wiring;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.report.Masking;
import io.ledgerwatch.wire.Tls;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Takes the secrets that a run knows of out of text that may be sent to someone else. */
public final class Secrets {
  private final KnownSecrets known;

  public Secrets(Plan plan, RunFolder folder, Map<String, String> environment) {
    known = new KnownSecrets(environment);
    watch(known, folder);
    watch(known, plan);
  }

  /** Has this process mask those that it can find from a run's folder alone. */
  static void learn(RunFolder folder) {
    watch(KnownSecrets.ofProcess(), folder);
    if (Files.exists(folder.wiring())) {
      Wiring wiring = Wiring.read(folder);
      watch(KnownSecrets.ofProcess(), wiring.settings(), wiring.followers(), wiring.tls());
    }
  }

  /** Has this process mask those of a plan. */
  public static void learn(Plan plan) {
    watch(KnownSecrets.ofProcess(), plan);
  }

  public String hide(String text) {
    return known.hide(text);
  }

  public JsonNode hide(JsonNode tree) {
    return new Masking(known).tree(tree);
  }

  private static void watch(KnownSecrets known, RunFolder folder) {
    ClusterKeys keys = ClusterKeys.under(folder.data());
    List.of(folder.secret(), keys.password(), keys.key()).forEach(known::watch);
  }

  private static void watch(KnownSecrets known, Plan plan) {
    watch(
        known,
        plan.store().settings(),
        plan.followers(),
        plan.fleet() == null ? null : plan.fleet().tls());
  }

  private static void watch(
      KnownSecrets known, StoreSettings store, List<Follower> followers, @Nullable Tls ofFleet) {
    if (ofFleet != null) {
      known.watch(Path.of(ofFleet.key()));
    }
    known.watch(store);
    followers.forEach(follower -> known.watch(follower.settings()));
  }
}
