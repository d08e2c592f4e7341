package io.ledgerwatch.remote.protocol;

import io.ledgerwatch.api.CopyKind;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Promise;
import io.ledgerwatch.api.Store;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The reply to {@code describe}: what a store is and can do. */
public record Description(
    Map<String, CopyKind> copies,
    Set<Promise> promises,
    List<KeyRange> partitions,
    boolean chains,
    boolean pins,
    boolean stream,
    boolean state,
    boolean mishaps,
    List<String> totals) {

  public static Description of(Store store) {
    Map<String, CopyKind> copies = new LinkedHashMap<>();
    store.copies().forEach(copy -> copies.put(copy, store.kind(copy)));
    return new Description(
        copies,
        store.promises(),
        store.partitions(),
        store.takesChains(),
        store.pins().isPresent(),
        store.changeStream().isPresent(),
        true,
        true,
        store.ownTotals().stream().map(TotalMessages::name).toList());
  }

  public static Description read(Message message) {
    Map<String, CopyKind> copies = new LinkedHashMap<>();
    for (Message copy : message.messages("copies")) {
      boolean atomic = copy.flag("atomic", true);
      CopyKind kind =
          new CopyKind(
              Message.constant(CopyKind.History.class, copy.text("history")),
              copy.flag("old_reads"),
              atomic,
              copy.flag("downstream", false),
              copy.flag("ordered", atomic));
      String name = copy.text("name");
      if (!name.matches("[\\w-]{1,40}") || copies.put(name, kind) != null) {
        throw Message.garbled("each copy needs a name of its own, of letters, digits and hyphens");
      }
    }
    if (copies.keySet().stream().limit(1).noneMatch("primary"::equals)) {
      throw Message.garbled("the first copy must be named primary");
    }
    List<String> totals =
        message.has("totals") ? message.texts("totals").stream().distinct().toList() : List.of();
    if (!totals.stream().allMatch(name -> name.isEmpty() || copies.containsKey(name))) {
      throw Message.garbled("totals must list names of copies, or the empty name");
    }

    Set<Promise> promises = EnumSet.noneOf(Promise.class);
    message.texts("promises").forEach(word -> promises.add(Message.constant(Promise.class, word)));
    return new Description(
        copies,
        promises,
        message.has("partitions")
            ? message.messages("partitions").stream().map(Batches::range).toList()
            : List.of(KeyRange.ALL),
        message.flag("chains", false),
        message.flag("pins", false),
        message.flag("stream", false),
        message.flag("state", false),
        message.flag("mishaps", false),
        totals);
  }

  public Message message() {
    List<Message> kinds = new ArrayList<>();
    copies.forEach(
        (name, kind) ->
            kinds.add(
                new Message()
                    .with("name", name)
                    .with("history", Message.word(kind.history()))
                    .with("old_reads", kind.oldReads())
                    .with("atomic", kind.atomic())
                    .with("downstream", kind.downstream())
                    .with("ordered", kind.ordered())));
    return new Message()
        .with("copies", kinds)
        .with("promises", promises.stream().map(Message::word).toList())
        .with("partitions", partitions.stream().map(Batches::of).toList())
        .with("chains", chains)
        .with("pins", pins)
        .with("stream", stream)
        .with("state", state)
        .with("mishaps", mishaps)
        .with("totals", totals);
  }
}
