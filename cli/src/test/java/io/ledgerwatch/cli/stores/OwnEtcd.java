package io.ledgerwatch.cli.stores;

import io.ledgerwatch.api.kit.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * An etcd cluster of one that a test runs, as a user would. Its data is in the folder {@code etcd}.
 */
final class OwnEtcd implements AutoCloseable {
  private final Ports ports = new Ports();
  private final String address = "127.0.0.1:" + ports.getAsInt();
  private final Path dir;
  private final List<String> command;
  private Program server;

  OwnEtcd(Path dir, String scheme, String... flags) throws IOException {
    this.dir = dir;
    String peer = "http://127.0.0.1:" + ports.getAsInt();
    command =
        new ArrayList<>(
            List.of(
                "etcd",
                "--data-dir=etcd",
                "--listen-client-urls=" + scheme + "://" + address,
                "--advertise-client-urls=" + scheme + "://" + address,
                "--listen-peer-urls=" + peer,
                "--initial-advertise-peer-urls=" + peer,
                "--initial-cluster=default=" + peer));
    command.addAll(List.of(flags));
    server = new Program(dir, Map.of(), command);
  }

  /** Starts it again on the same data, with a flag that outranks an earlier one. */
  void restart(String flag) throws IOException {
    server.close();
    command.add(flag);
    server = new Program(dir, Map.of(), command);
  }

  String address() {
    return address;
  }

  long pid() {
    return server.pid();
  }

  boolean alive() {
    return server.alive();
  }

  /** Runs etcdctl with these words. It waits for a server that is starting. */
  String ask(String words) throws Exception {
    String command =
        "etcdctl --dial-timeout=60s --command-timeout=60s --endpoints=" + address + " " + words;
    return new Program(dir, Map.of(), List.of(command.split(" ", -1))).expect(0);
  }

  @Override
  public void close() throws IOException {
    server.close();
    ports.close();
  }
}
