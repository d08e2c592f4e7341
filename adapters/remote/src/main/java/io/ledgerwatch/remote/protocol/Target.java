package io.ledgerwatch.remote.protocol;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;

/**
 * The field {@code store} of every request. Since each request names its store, an adapter needs no
 * session, and can be restarted at any time.
 */
public record Target(StoreSettings settings, boolean follower) {
  public static Target read(Message store) {
    return new Target(
        new StoreSettings(
            store.texts("endpoints"),
            store.text("prefix"),
            store.flag("owned"),
            store.table("options"),
            store.table("settings"),
            Message.constant(Style.class, store.text("style"))),
        store.flag("follower"));
  }

  public Message message() {
    return new Message()
        .with("endpoints", settings.endpoints())
        .with("prefix", settings.prefix())
        .with("owned", settings.owned())
        .with("options", settings.options())
        .with("settings", settings.settings())
        .with("style", settings.style().label())
        .with("follower", follower);
  }
}
