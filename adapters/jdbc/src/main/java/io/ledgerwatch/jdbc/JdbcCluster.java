package io.ledgerwatch.jdbc;

import io.ledgerwatch.api.StoreException;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.Pool;
import io.ledgerwatch.sql.Connections;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A plan's endpoints, and which of them takes the writes. Thread-safe. */
final class JdbcCluster implements AutoCloseable {
  private static final Duration WRITER_TRUSTED = Duration.ofMillis(500);
  private static final Duration SEARCH_PAUSE = Duration.ofMillis(100);

  private final List<JdbcServer> servers;
  private final JournalTables tables;
  private final Access access;
  private final JournalOptions options;
  private final Pool searches = new Pool("find-writer", 1, JdbcServer.SLOW);
  private @Nullable CompletableFuture<JdbcServer> search;
  private long searchedAt;
  private @Nullable JdbcServer writer;

  JdbcCluster(StoreSettings settings, Access access) {
    tables = access.tables();
    this.access = access;
    options = JournalOptions.of(access.options());
    List<Connections.Opener> openers = settings.endpoints().stream().map(access.openers()).toList();
    servers =
        options.gateways()
            ? List.of(
                new JdbcServer(
                    String.join(", ", settings.endpoints()),
                    tables,
                    options,
                    new Gateways(openers)))
            : IntStream.range(0, openers.size())
                .mapToObj(
                    i ->
                        new JdbcServer(
                            settings.endpoints().get(i), tables, options, openers.get(i)))
                .toList();
  }

  /** One for each copy. All gateways together are one. */
  List<JdbcServer> servers() {
    return servers;
  }

  JournalTables tables() {
    return tables;
  }

  Journal journal() {
    return access.journal();
  }

  Access access() {
    return access;
  }

  JournalOptions options() {
    return options;
  }

  /** It waits only while no writer is known. A known one is checked in the background. */
  JdbcServer writer() {
    CompletableFuture<JdbcServer> awaited;
    synchronized (this) {
      Duration pause = writer == null ? SEARCH_PAUSE : WRITER_TRUSTED;
      if (search == null || (search.isDone() && System.nanoTime() - searchedAt > pause.toNanos())) {
        search = searches.call(this::findWriter);
      }
      if (writer != null) {
        return writer;
      }
      awaited = search;
    }
    try {
      return awaited.join();
    } catch (CompletionException e) {
      throw StoreException.of(e);
    }
  }

  /** The endpoints that take writes now, in the highest term that any of them has. */
  List<JdbcServer> writable() {
    Map<String, String> silent = new ConcurrentSkipListMap<>();
    NavigableMap<Long, List<JdbcServer>> byTerm = new TreeMap<>();
    Pool.askEach(servers, server -> termOf(server, silent))
        .forEach(
            (index, term) ->
                term.ifPresent(
                    known ->
                        byTerm
                            .computeIfAbsent(known, any -> new ArrayList<>())
                            .add(servers.get(index))));
    if (byTerm.isEmpty()) {
      Pool.askEach(
          servers.stream().filter(server -> !silent.containsKey(server.endpoint())).toList(),
          server -> {
            server.reads().lookAgain();
            return true;
          });
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          Stream.concat(Stream.of("no endpoint takes writes"), silent.values().stream())
              .collect(Collectors.joining("; ")));
    }
    return byTerm.lastEntry().getValue();
  }

  @Override
  public void close() {
    searches.close();
    servers.forEach(JdbcServer::close);
  }

  private JdbcServer findWriter() {
    JdbcServer found = null;
    try {
      found = choose(writable());
      return found;
    } finally {
      synchronized (this) {
        writer = found;
        searchedAt = System.nanoTime();
      }
    }
  }

  /**
   * Of two that take writes, the one in use is kept. Otherwise there is no telling which is meant,
   * unless both lead to one server, as a readers' address does while there is no reader.
   */
  private synchronized JdbcServer choose(List<JdbcServer> writable) {
    if (writer != null && writable.contains(writer)) {
      return writer;
    }
    if (writable.stream().map(JdbcServer::identity).distinct().count() > 1) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          writable.stream()
              .map(JdbcServer::endpoint)
              .collect(
                  Collectors.joining(
                      " and ",
                      "",
                      " take writes, and only one endpoint may; make replicas read-only, so that the dialect's query writable shows that, or set store.options.gateways = true if they all serve the same rows")));
    }
    return writable.get(0);
  }

  private static OptionalLong termOf(JdbcServer server, Map<String, String> silent) {
    try {
      return server.call(JdbcServer.QUICK, server::term);
    } catch (StoreException e) {
      silent.put(server.endpoint(), String.valueOf(e.getMessage()));
      throw e;
    }
  }
}
