package io.ledgerwatch.mongodb;

import io.ledgerwatch.api.LocalCluster;
import io.ledgerwatch.api.kit.ClusterKeys;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/** Gives a throwaway cluster's processes their ports, folders and commands. */
record LocalServers(
    Path dir,
    IntSupplier freePorts,
    IntUnaryOperator front,
    String mongod,
    List<String> flags,
    ClusterKeys keys) {

  LocalCluster.Member member(String name, String set, List<String> role) {
    List<String> own = List.of("--replSet=" + set, "--dbpath=" + dir.resolve(name));
    return server(name, mongod, Stream.of(own, role, flags).flatMap(List::stream));
  }

  LocalCluster.Member router(String name, String config) {
    Path mongos = Path.of(mongod).resolveSibling("mongos");
    if (!Files.isExecutable(mongos)) {
      throw new IllegalArgumentException("store.options.shards needs the program " + mongos);
    }
    return server(
        name,
        mongos.toString(),
        Stream.of(
            "--configdb=" + config,
            "--quiet",
            "--slowms=2000",
            "--setParameter=diagnosticDataCollectionEnabled=false"));
  }

  private LocalCluster.Member server(String name, String program, Stream<String> more) {
    int port = freePorts.getAsInt();
    Stream<String> common =
        Stream.of(
            program,
            "--bind_ip=127.0.0.1",
            "--port=" + port,
            "--nounixsocket",
            "--keyFile=" + keys.password(),
            // The least. The key is random, and each node derives it for each member as load
            // begins.
            "--setParameter=scramSHA256IterationCount=5000",
            "--setParameter=enableLocalhostAuthBypass=false");
    return new LocalCluster.Member(
        "127.0.0.1:" + front.applyAsInt(port),
        dir.resolve(name),
        Stream.concat(common, more).toList());
  }
}
