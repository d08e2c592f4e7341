package io.ledgerwatch.mariadb.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.kit.Options;
import io.ledgerwatch.api.kit.Release;
import io.ledgerwatch.mariadb.server.MariaOptions;
import io.ledgerwatch.mariadb.server.Product;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The server of a throwaway cluster, and the tools that came with it. */
record ServerProgram(Path server) {
  static final String GET_MARIADB = "install it (on Debian, mariadb-server and galera-4)";

  /** Debian puts it in a folder that is not on an ordinary user's path. */
  private static final Path DEBIANS = Path.of("/usr/sbin/mariadbd");

  static ServerProgram find(MariaOptions options) {
    Product product = options.product();
    String program = product.either("mariadbd", "mysqld");
    String install = product.either(GET_MARIADB, "install MySQL's (on conda-forge, mysql-server)");
    if (options.all().text("binary").isPresent()) {
      Path given = Path.of(options.all().binary(program, install));
      if (product == Product.MYSQL && isMariadb(given)) {
        throw new IllegalArgumentException(
            "store.options.binary is MariaDB's server; its store.kind is \"mariadb\"");
      }
      return checked(options, given);
    }
    Stream<Path> found = Options.allOnPath(program);
    return (product == Product.MYSQL
            ? found.filter(each -> !isMariadb(each))
            : Stream.concat(found, Stream.of(DEBIANS).filter(Files::isExecutable)))
        .findFirst()
        .map(server -> checked(options, server))
        .orElseThrow(() -> Options.noProgram(program, install));
  }

  Path tools() {
    return server.resolveSibling("../bin").normalize();
  }

  /** Runs a script of this package, which is given the tools, its arguments, then the server. */
  List<String> command(
      String script, Path folder, List<String> arguments, Map<String, String> options) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "/bin/sh",
                "-c",
                "script=$1; shift; eval \"$script\"",
                folder.toString(),
                text(script),
                tools().toString()));
    command.addAll(arguments);
    command.add(server.toString());
    options.forEach((name, value) -> command.add("--" + name + "=" + value));
    return command;
  }

  /** An older MySQL would only stop at an option that it does not know. */
  private static ServerProgram checked(MariaOptions options, Path server) {
    if (options.product() == Product.MYSQL) {
      Release.in(version(server))
          .ifPresent(release -> release.require(Product.MYSQL.lowest(), server.toString()));
    }
    return new ServerProgram(server);
  }

  private static boolean isMariadb(Path server) {
    return version(server).contains("MariaDB");
  }

  /** Less the program's own path, which comes first. */
  static String version(Path server) {
    return Release.ask(server.toString(), "--no-defaults", "--version")
        .replaceFirst("(?s).* Ver ", "");
  }

  private static String text(String script) {
    try (InputStream text = ServerProgram.class.getResourceAsStream(script)) {
      return new String(Objects.requireNonNull(text).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
