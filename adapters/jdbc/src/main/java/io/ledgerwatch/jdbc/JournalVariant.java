package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.AdapterVariant;
import io.ledgerwatch.api.CheckQuery;
import io.ledgerwatch.api.Electing;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.sql.LedgerNames;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What {@code store.options.journal = true} chooses in place of an adapter that reads a database's
 * log. That adapter still supplies the throwaway cluster, and what it knows of the members. Only
 * the option chooses the journal, so that a pass never gets weaker by itself.
 */
public abstract class JournalVariant extends JournalAdapter implements AdapterVariant {
  public static final String OPTION = "journal";

  /** The end of the refusal of a server whose log cannot be read. */
  public static final String ADVICE =
      ". Or set store.options.journal = true, which needs no access to the log but checks less";

  private final StoreAdapter usual;
  private final List<String> unusedOptions;

  /** {@code unusedOptions} are those of the usual adapter that mean nothing to a journal. */
  protected JournalVariant(StoreAdapter usual, String... unusedOptions) {
    this.usual = usual;
    this.unusedOptions =
        Stream.concat(LedgerNames.OPTIONS.stream(), Stream.of(unusedOptions)).toList();
  }

  /** Whether a plan chooses the journal. It refuses the journal's options in any other plan. */
  public static boolean isOn(Options options) {
    if (!options.flag(OPTION) && options.text(JournalOptions.BALANCED).isPresent()) {
      throw new IllegalArgumentException(
          "store.options." + JournalOptions.BALANCED + " needs store.options.journal = true");
    }
    return options.flag(OPTION);
  }

  /** Makes a check that only reading the log calls for, and adds {@link #ADVICE} to its refusal. */
  public static void advising(Runnable check) {
    try {
      check.run();
    } catch (IllegalArgumentException refusal) {
      throw new IllegalArgumentException(refusal.getMessage() + ADVICE, refusal);
    }
  }

  @Override
  public String name() {
    return usual.name();
  }

  @Override
  public boolean isChosenBy(StoreSettings settings) {
    return "true".equals(settings.options().get(OPTION));
  }

  @Override
  public void validate(StoreSettings settings, Needs needs) {
    if (settings.options().containsKey(Options.WRITE_ENDPOINT)) {
      throw new IllegalArgumentException(
          "store.write_endpoint does not work with store.options.journal; list the writer's endpoint in store.endpoints");
    }
    for (String option : unusedOptions) {
      if (settings.options().containsKey(option)) {
        throw new IllegalArgumentException(
            "store.options." + option + " does not work with store.options.journal");
      }
    }
    usual.validate(settings, needs);
    super.validate(settings, needs);
  }

  /** On a user's cluster, the usual adapter's questions could need rights that the login lacks. */
  @Override
  public List<MemberInfo> members(StoreSettings settings) {
    return settings.owned() ? usual.members(settings) : super.members(settings);
  }

  @Override
  public Optional<String> ailment(StoreSettings settings) {
    return settings.owned() ? usual.ailment(settings) : super.ailment(settings);
  }

  @Override
  public Optional<Electing> electing(StoreSettings settings) {
    return settings.owned() ? usual.electing(settings) : Optional.empty();
  }

  @Override
  public Optional<IngredientSupport> ingredients() {
    return usual.ingredients();
  }

  @Override
  public Store openFollower(StoreSettings settings) {
    return usual.openFollower(settings);
  }

  @Override
  public boolean takesChecks() {
    return true;
  }

  @Override
  public void prepareCheck(StoreSettings settings, CheckQuery query) {
    try (JdbcCluster cluster = cluster(settings)) {
      cluster
          .writer()
          .call(JdbcServer.SLOW, on -> cluster.access().snapshots().checks().require(on, query));
    }
  }

  @Override
  public Optional<LocalCluster> localCluster() {
    return usual.localCluster();
  }
}
