package io.ledgerwatch.etcd;

import io.ledgerwatch.api.Electing;
import io.ledgerwatch.api.IngredientSupport;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.BlockingStore;
import io.ledgerwatch.api.kit.ClientTls;
import io.ledgerwatch.api.kit.Downstream;
import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Retry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiConsumer;

/** The adapter for {@code store.kind = "etcd"}. */
public final class EtcdAdapter implements StoreAdapter {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final String FAILURE = "cannot use etcd";

  @Override
  public String name() {
    return "etcd";
  }

  @Override
  public void validate(StoreSettings settings, Needs needs) {
    EtcdOptions options = EtcdOptions.of(settings);
    KeySpace.check(settings.prefix());
    if (settings.owned()) {
      LocalEtcd.checkBinary(options);
    } else {
      EtcdCluster.of(settings).close();
    }
    // The quota of a cluster that the user runs is otherwise known only to its members.
    if (settings.owned() || options.quotaBytes().isPresent()) {
      long quota = settings.owned() ? LocalEtcd.quota(settings) : options.quotaBytes().getAsLong();
      Quota.check(
          new Usage(0, quota, false),
          needs,
          settings.prefix(),
          options.compact() ? Compaction.Right.GRANTED : Compaction.Right.NOT_ASKED);
    }
  }

  @Override
  public List<MemberInfo> members(StoreSettings settings) {
    try (EtcdCluster cluster = EtcdCluster.of(settings)) {
      return cluster.describe();
    }
  }

  @Override
  public OptionalInt leader(StoreSettings settings) {
    try (EtcdCluster cluster = EtcdCluster.of(settings)) {
      return cluster.leader();
    }
  }

  /** By default an election begins after 1 to 2 s, and no client can ask what a cluster has set. */
  @Override
  public Optional<Electing> electing(StoreSettings settings) {
    return Optional.of(Electing.after(Duration.ofSeconds(settings.owned() ? 2 : 10)));
  }

  @Override
  public Store open(StoreSettings settings) {
    EtcdOptions options = EtcdOptions.of(settings);
    KeySpace keys = new KeySpace(settings.prefix());
    List<EtcdConnection> connections = EtcdCluster.of(settings).members();
    connections.forEach(EtcdConnection::connect);
    EtcdWriter writer = new EtcdWriter(connections, keys, settings);
    ProgressRequests trusted = options.trustProgress() ? new ProgressRequests() : null;
    return new EtcdStore(
        connections.stream().map(member -> new EtcdMember(member, keys, trusted)).toList(),
        writer,
        options.inFlight(),
        new EtcdPins(writer, keys, options));
  }

  /** {@code etcdctl make-mirror} puts one key at a time, so a mirror is not atomic by default. */
  @Override
  public Store openFollower(StoreSettings settings) {
    return new Downstream(open(settings), EtcdOptions.of(settings).atomic());
  }

  @Override
  public boolean takesHolds() {
    return true;
  }

  @Override
  public boolean takesReads() {
    return true;
  }

  @Override
  public List<String> claim(StoreSettings settings, Needs needs) {
    EtcdOptions options = EtcdOptions.of(settings);
    members(settings); // Refuses a release that is too old.
    try (EtcdCluster cluster = EtcdCluster.of(settings)) {
      cluster.members().forEach(member -> TxnLimit.requireEnough(member, needs.rows()));
    }
    List<String> warnings = new ArrayList<>();
    onPrefix(
        settings,
        (prefix, writer) -> {
          Usage usage = writer.space().measure();
          Compaction.Right right = Compaction.right(writer, options.compact());
          warnings.clear();
          warnings.addAll(Quota.check(usage, needs, settings.prefix(), right));
          if (right == Compaction.Right.DENIED) {
            warnings.add(Compaction.DENIAL + "; this run fits without it");
          }
          prefix.claim();
        });
    if (!settings.owned()) {
      warnings.add(
          "etcd does not tell whether it compacts by itself; if it keeps less than "
              + needs.history().toSeconds()
              + " s of history, the run may end as inconclusive");
    }
    if (!LocalEtcd.syncs(settings)) {
      warnings.add(
          "unsafe-no-fsync is on: a loss of power can undo commits that were acknowledged");
    }
    if (options.trustProgress()) {
      warnings.add("trust_progress is on: the follower may skip commits that etcd did deliver");
    }
    return warnings;
  }

  @Override
  public void release(StoreSettings settings) {
    onPrefix(settings, (prefix, writer) -> prefix.release());
  }

  @Override
  public void remove(StoreSettings settings) {
    onPrefix(
        settings,
        (prefix, writer) -> {
          prefix.remove();
          prefix.reclaim();
        });
  }

  @Override
  public List<String> remains(StoreSettings settings) {
    List<String> remains = new ArrayList<>();
    onPrefix(
        settings,
        (prefix, writer) -> {
          Usage usage = writer.space().measure();
          remains.add("Old revisions take space until etcd is compacted; " + usage + ".");
          if (usage.noSpace()) {
            remains.add(
                "Its NOSPACE alarm is raised: compact and defragment it, then run `etcdctl alarm disarm`.");
          }
        });
    return remains;
  }

  @Override
  public Optional<IngredientSupport> ingredients() {
    return Optional.of(new EtcdIngredients());
  }

  @Override
  public Optional<LocalCluster> localCluster() {
    return Optional.of(new LocalEtcd());
  }

  @Override
  public Optional<List<String>> lookup(
      StoreSettings settings, String copy, long version, long key) {
    Options options = EtcdOptions.of(settings).all();
    return BlockingStore.endpointOf(copy, settings.endpoints())
        .map(
            endpoint -> {
              List<String> words = new ArrayList<>();
              if (settings.owned()) {
                words.add("env");
                LocalEtcd.toolVariables(settings.options())
                    .forEach((name, file) -> words.add(name + "=" + file));
              }
              words.add("etcdctl");
              words.add("--endpoints=" + (ClientTls.asked(options) ? "https://" : "") + endpoint);
              if (!settings.owned()) {
                words.addAll(tlsFlags(options));
              }
              words.addAll(
                  List.of(
                      "get",
                      "--consistency=s",
                      "--rev=" + version,
                      "--",
                      settings.prefix() + Keys.name(key)));
              return settings.owned()
                  ? words
                  : options.withLogin("ETCDCTL_USER", "ETCDCTL_PASSWORD", words);
            });
  }

  private static List<String> tlsFlags(Options options) {
    List<String> flags = new ArrayList<>();
    options.text("ca_file").ifPresent(file -> flags.add("--cacert=" + file));
    options
        .text("cert_file")
        .ifPresent(
            file ->
                flags.addAll(
                    List.of("--cert=" + file, "--key=" + options.text("key_file").orElse(file))));
    return flags;
  }

  private static void onPrefix(StoreSettings settings, BiConsumer<EtcdPrefix, EtcdWriter> step) {
    EtcdOptions options = EtcdOptions.of(settings);
    KeySpace keys = new KeySpace(settings.prefix());
    try (EtcdWriter writer = new EtcdWriter(EtcdCluster.of(settings).members(), keys, settings)) {
      EtcdPrefix prefix = new EtcdPrefix(settings.prefix(), writer, options.compact());
      Retry.within(PATIENCE, FAILURE, () -> step.accept(prefix, writer));
    }
  }
}
