package io.ledgerwatch.remote;

import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.StoreWrapper;
import io.ledgerwatch.remote.protocol.Description;
import io.ledgerwatch.remote.serve.Serve;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Sends every call of a node through the protocol and back, over loopback. It applies when a plan
 * names this jar in {@code store.jars}, and shows what the protocol costs and that it hides no
 * fault.
 */
public final class ThroughProtocol implements StoreWrapper {
  @Override
  public Store wrap(Store store, String node, StoreSettings settings) {
    String token = UUID.randomUUID().toString();
    try {
      Serve serve = new Serve(new Opened(store), token);
      RemoteOptions options = RemoteOptions.of(Map.of("url", "http://127.0.0.1:" + serve.port()));
      Calls calls = new Calls(new AdapterClient(options, token), settings, false);
      return new ForwardingStore(new RemoteStore(calls, Description.of(store))) {
        @Override
        public void close() {
          super.close();
          serve.close();
        }
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The run has claimed the store already, and only calls it. */
  private record Opened(Store store) implements StoreAdapter {
    @Override
    public String name() {
      return "opened";
    }

    @Override
    public Store open(StoreSettings settings) {
      return store;
    }

    @Override
    public List<String> claim(StoreSettings settings, Needs needs) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void remove(StoreSettings settings) {
      throw new UnsupportedOperationException();
    }
  }
}
