package io.ledgerwatch.cli.store;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.cli.plan.UsageException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks each follower's adapter what it can give, and has it readied and tidied. */
public final class Followers {
  private static final Logger LOG = LoggerFactory.getLogger(Followers.class);

  /** Missing tables are not among these, since a server may hide them from a stranger. */
  private static final Set<StoreException.Kind> ANSWERS =
      Set.of(StoreException.Kind.NOT_YET, StoreException.Kind.COLLECTED);

  private Followers() {}

  public static Follower examined(Plan plan, Follower follower) {
    if (!follower.kind().equals(Follower.LOG_KIND)) {
      requireAnswerWithoutLogin(plan.store(), follower);
    }
    return new Follower(
        follower.name(),
        follower.kind(),
        Adapters.asking(
            Adapters.subject(follower),
            () ->
                Adapters.of(plan.store(), follower)
                    .examineFollower(follower.settings(), plan.needs())),
        follower.ordered());
  }

  /** Where only the store has a login, a follower that fails most likely lacks its own. */
  private static void requireAnswerWithoutLogin(Plan.Store store, Follower follower) {
    Options own = anyOptions(follower.settings());
    if (own.hasLogin() || !anyOptions(store.settings()).hasLogin()) {
      return;
    }
    try (Store opened = Adapters.of(store, follower).openFollower(follower.settings())) {
      opened.newest(opened.copies().get(0)).join();
    } catch (CompletionException | StoreException | IllegalArgumentException e) {
      Throwable cause =
          e instanceof CompletionException ? Objects.requireNonNullElse(e.getCause(), e) : e;
      if (cause instanceof StoreException failure && ANSWERS.contains(failure.kind())) {
        return;
      }
      throw new UsageException(
          "%s: %s. It is not sent the store's login; if it needs one, set %s_USER and %3$s_PASSWORD"
              .formatted(Adapters.subject(follower), cause.getMessage(), own.loginFrom()),
          e);
    }
  }

  private static Options anyOptions(StoreSettings settings) {
    return new Options(settings.options(), settings.options().keySet().toArray(String[]::new));
  }

  public static void claim(Plan.Store store, Follower follower) {
    Adapters.telling(
        Adapters.subject(follower),
        () -> Adapters.of(store, follower).claimFollower(follower.settings()));
  }

  public static void release(Plan.Store store, Follower follower) {
    Adapters.telling(
        Adapters.subject(follower),
        () -> Adapters.of(store, follower).releaseFollower(follower.settings()));
  }

  /** False if any failed, which has no bearing on the run's verdict. */
  public static boolean releaseAll(Plan.Store store, List<Follower> followers) {
    boolean all = true;
    for (Follower follower : followers) {
      try {
        release(store, follower);
      } catch (UsageException | StoreException e) {
        LOG.warn(
            "A follower may keep what the run made; `ledgerwatch clean PLAN` removes it: {}",
            e.getMessage());
        all = false;
      }
    }
    return all;
  }
}
