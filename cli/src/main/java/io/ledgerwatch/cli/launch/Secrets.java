package io.ledgerwatch.cli.launch;

import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.report.ReportJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Takes the secrets that a run knows of out of text that may be sent to someone else. */
final class Secrets {
  private static final String NAMES = "(?i).*(PASSWORD|PASSWD|_PWD|TOKEN|SECRET)";

  /** Anything shorter is in every text by chance. */
  private static final int SHORTEST = 4;

  private final List<String> spellings;

  Secrets(Plan plan, RunFolder folder, Map<String, String> environment) {
    Stream<String> variables =
        environment.entrySet().stream()
            .filter(variable -> variable.getKey().matches(NAMES))
            .map(Map.Entry::getValue);
    Stream<String> passwordFiles =
        Stream.concat(
                Stream.of(plan.store().options()),
                plan.followers().stream().map(follower -> follower.settings().options()))
            .map(options -> options.get("password_file"))
            .filter(Objects::nonNull);
    Stream<String> inFiles =
        Stream.concat(passwordFiles, Stream.of(folder.secret().toString())).flatMap(Secrets::read);
    spellings =
        Stream.concat(variables, inFiles)
            .map(String::strip)
            .filter(secret -> secret.length() >= SHORTEST)
            .flatMap(secret -> Stream.of(secret, inJson(secret)))
            .flatMap(secret -> Stream.of(secret, inHtml(secret)))
            .distinct()
            .sorted(Comparator.comparingInt(String::length).reversed())
            .toList();
  }

  String hide(String text) {
    String hidden = text;
    for (String secret : spellings) {
      hidden = hidden.replace(secret, "[hidden]");
    }
    return hidden;
  }

  /** A password that cannot be read here was not used here either. */
  private static Stream<String> read(String file) {
    try {
      return Stream.of(Files.readString(Path.of(file)));
    } catch (IOException | InvalidPathException e) {
      return Stream.empty();
    }
  }

  private static String inJson(String text) {
    String quoted = ReportJson.MAPPER.writeValueAsString(text);
    return quoted.substring(1, quoted.length() - 1);
  }

  private static String inHtml(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }
}
