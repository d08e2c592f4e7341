package io.ledgerwatch.remote;

import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.MemberInfo;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.api.kit.KnownSecrets;
import io.ledgerwatch.api.kit.Retry;
import io.ledgerwatch.remote.protocol.Description;
import io.ledgerwatch.remote.protocol.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The adapter for {@code store.kind = "remote"}. */
public final class RemoteAdapter implements StoreAdapter {
  /** A node that restarts while the adapter is away waits this long for it. */
  private static final Duration OPEN_LIMIT = Duration.ofSeconds(30);

  private final SharedLinks links = new SharedLinks();

  @Override
  public String name() {
    return "remote";
  }

  /** Only the program knows its styles, so the plan's is checked when it says hello. */
  @Override
  public Set<Style> styles() {
    return EnumSet.allOf(Style.class);
  }

  @Override
  public boolean startsAProgram(StoreSettings settings) {
    return RemoteOptions.of(settings.options()).command() != null;
  }

  /** An adapter at a URL is not asked, since this must work with no connection. */
  @Override
  public void validate(StoreSettings settings, Needs needs) {
    if (startsAProgram(settings)) {
      links.use(settings, calls -> validate(calls, settings, needs));
    }
  }

  @Override
  public List<String> claim(StoreSettings settings, Needs needs) {
    return links.use(
        settings,
        calls -> {
          validate(calls, settings, needs);
          return calls.required(
              "claim",
              request(needs),
              AdapterClient.PATIENCE,
              reply ->
                  reply.has("warnings")
                      ? reply.texts("warnings").stream()
                          .map(KnownSecrets.ofProcess()::hide)
                          .toList()
                      : List.of());
        });
  }

  @Override
  public void release(StoreSettings settings) {
    links.use(
        settings,
        calls -> calls.optional("release", new Message(), AdapterClient.PATIENCE, r -> r));
  }

  @Override
  public void remove(StoreSettings settings) {
    links.use(
        settings, calls -> calls.required("remove", new Message(), AdapterClient.PATIENCE, r -> r));
  }

  @Override
  public Store open(StoreSettings settings) {
    return open(settings, false);
  }

  @Override
  public Store openFollower(StoreSettings settings) {
    return open(settings, true);
  }

  @Override
  public List<MemberInfo> members(StoreSettings settings) {
    return hint(
            settings,
            "members",
            new Message(),
            reply -> reply.messages("members").stream().map(RemoteAdapter::member).toList())
        .orElse(List.of());
  }

  @Override
  public OptionalInt leader(StoreSettings settings) {
    return hint(settings, "leader", new Message(), r -> r.has("index") ? r.number("index") : null)
        .stream()
        .filter(index -> index >= 0 && index < settings.endpoints().size())
        .mapToInt(Long::intValue)
        .findFirst();
  }

  @Override
  public String label(StoreSettings settings, long position) {
    return hint(settings, "label", new Message().with("position", position), r -> r.text("label"))
        .orElse(Long.toString(position));
  }

  @Override
  public Optional<List<String>> lookup(
      StoreSettings settings, String copy, long version, long key) {
    return hint(
        settings,
        "lookup",
        new Message().with("copy", copy).with("position", version).with("key", key),
        reply -> reply.has("command") ? reply.texts("command") : null);
  }

  @Override
  public Optional<LocalCluster> localCluster() {
    return Optional.of(new RemoteCluster(links));
  }

  /** Agrees on the protocol's version, and on the style. */
  static Message hello(Calls calls, StoreSettings settings) {
    return calls.required(
        "hello",
        new Message(),
        calls.link().timeout(),
        reply -> {
          if (reply.number("protocol") != Message.PROTOCOL) {
            throw new IllegalArgumentException(
                "the adapter speaks protocol %d, and this release speaks %d"
                    .formatted(reply.number("protocol"), Message.PROTOCOL));
          }
          List<String> styles =
              reply.has("styles") ? reply.texts("styles") : List.of(Style.CONDITIONAL.label());
          if (!styles.contains(settings.style().label())) {
            throw new IllegalArgumentException(
                "load.style must be one that the adapter has: " + String.join(", ", styles));
          }
          return reply;
        });
  }

  private static Optional<Message> validate(Calls calls, StoreSettings settings, Needs needs) {
    hello(calls, settings);
    return Calls.refusing(
        () -> calls.optional("validate", request(needs), calls.link().timeout(), r -> r));
  }

  private static Store open(StoreSettings settings, boolean follower) {
    AdapterClient link = new AdapterClient(RemoteOptions.of(settings.options()));
    Calls calls = new Calls(link, settings, follower);
    List<Description> described = new ArrayList<>();
    try {
      Retry.within(
          OPEN_LIMIT,
          "cannot open the store",
          () ->
              described.add(
                  calls
                      .optional("describe", new Message(), link.timeout(), Description::read)
                      .orElseThrow(
                          () -> new IllegalArgumentException("the adapter offers no describe"))));
    } catch (RuntimeException e) {
      link.close();
      throw e;
    }
    return new RemoteStore(calls, described.get(0));
  }

  /** An optional call that only adds to a report, so that its failure must not cost the report. */
  private <T> Optional<T> hint(
      StoreSettings settings, String name, Message request, Function<Message, @Nullable T> reader) {
    try {
      return links.use(
          settings, calls -> calls.optional(name, request, calls.link().timeout(), reader));
    } catch (StoreException | IllegalArgumentException e) {
      LoggerFactory.getLogger(RemoteAdapter.class).warn("{}", e.getMessage());
      return Optional.empty();
    }
  }

  private static Message request(Needs needs) {
    return new Message()
        .with("accounts", needs.accounts())
        .with("rate", needs.rate())
        .with("duration_ms", needs.duration().toMillis())
        .with("history_ms", needs.history().toMillis());
  }

  private static MemberInfo member(Message member) {
    return new MemberInfo(
        member.text("endpoint"),
        member.text("cluster"),
        member.text("identity"),
        member.text("release"),
        member.table("settings"));
  }
}
