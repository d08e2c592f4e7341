package io.ledgerwatch.cli.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.kit.ClusterKeys;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.node.Wiring;
import io.ledgerwatch.cli.plan.Follower;
import io.ledgerwatch.cli.plan.Plan;
import io.ledgerwatch.report.ReportJson;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** Takes the secrets that a run knows of out of text that may be sent to someone else. */
public final class Secrets {
  private static final Logger LOG = LoggerFactory.getLogger(Secrets.class);

  private static final String NAMES =
      "(?i).*(PASSWORD|PASSWD|PASSPHRASE|_PASS|SSHPASS|_PWD|TOKEN|SECRET|(API|ACCESS|SECRET)_KEY)";

  private static final Pattern IN_URL = Pattern.compile("://[^/\\s:@]*:([^/\\s@]+)@");

  /** Anything shorter is in every text by chance. */
  private static final int SHORTEST = 4;

  private static final int BLOCK_BYTES = 1 << 20;

  private final List<String> spellings;

  public Secrets(Plan plan, RunFolder folder, Map<String, String> environment) {
    this(all(plan.store().settings(), plan.followers()), folder, environment);
  }

  private Secrets(List<StoreSettings> stores, RunFolder folder, Map<String, String> environment) {
    Stream<String> variables = environment.entrySet().stream().flatMap(Secrets::inVariable);
    ClusterKeys keys = ClusterKeys.under(folder.data());
    Stream<String> files =
        Stream.concat(
            stores.stream()
                .flatMap(
                    store ->
                        Stream.of("password_file", "key_file", "cert_file", "token_file")
                            .map(store.options()::get))
                .filter(Objects::nonNull),
            Stream.of(folder.secret(), keys.password(), keys.key()).map(Path::toString));
    spellings =
        Stream.concat(variables, files.flatMap(Secrets::read))
            .flatMap(String::lines)
            .map(line -> line.replace("\uFEFF", "").strip())
            .filter(secret -> secret.length() >= SHORTEST)
            .flatMap(secret -> Stream.of(secret, inJson(secret), URLEncoder.encode(secret, UTF_8)))
            .flatMap(secret -> Stream.of(secret, inHtml(secret)))
            .distinct()
            .sorted(Comparator.comparingInt(String::length).reversed())
            .toList();
  }

  /** Those that this process can find from a run's folder alone. */
  public static Secrets of(RunFolder folder) {
    List<StoreSettings> stores = List.of();
    if (Files.exists(folder.wiring())) {
      Wiring wiring = Wiring.read(folder);
      stores = all(wiring.settings(), wiring.followers());
    }
    return new Secrets(stores, folder, System.getenv());
  }

  public String hide(String text) {
    String hidden = text;
    for (String secret : spellings) {
      hidden = hidden.replace(secret, "[hidden]");
    }
    return hidden;
  }

  /** Changes only texts, so that a secret such as {@code true} leaves a file readable. */
  public JsonNode hide(JsonNode tree) {
    if (tree instanceof ObjectNode object) {
      ObjectNode hidden = object.objectNode();
      object.forEachEntry((name, value) -> hidden.set(name, hide(value)));
      return hidden;
    }
    if (tree instanceof ArrayNode array) {
      return array.arrayNode().addAll(array.valueStream().map(this::hide).toList());
    }
    return tree.isString() ? StringNode.valueOf(hide(tree.stringValue())) : tree;
  }

  /**
   * Overwrites each secret in a log with as many stars. That is safe while others append to it,
   * such as a server that a command left running, which a pipe would have tied to the launcher.
   */
  void mask(Path log, long offset) throws IOException {
    List<String> bytes =
        spellings.stream().map(each -> new String(each.getBytes(UTF_8), ISO_8859_1)).toList();
    byte[] block = new byte[BLOCK_BYTES + bytes.stream().mapToInt(String::length).max().orElse(0)];
    try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "rw")) {
      for (long start = offset, end = file.length(); start < end; start += BLOCK_BYTES) {
        file.seek(start);
        String text = new String(block, 0, Math.max(0, file.read(block)), ISO_8859_1);
        for (String secret : bytes) {
          for (int at = text.indexOf(secret); at >= 0; at = text.indexOf(secret, at + 1)) {
            file.seek(start + at);
            file.writeBytes("*".repeat(secret.length()));
          }
        }
      }
    }
  }

  /**
   * Keeps other users out of a log that a command is about to write to, and gives a task that masks
   * what is new in it.
   */
  Runnable masking(Path log) throws IOException {
    var unused = log.toFile().createNewFile();
    Files.setPosixFilePermissions(log, PosixFilePermissions.fromString("rw-------"));
    int longest = spellings.stream().mapToInt(each -> each.getBytes(UTF_8).length).max().orElse(0);
    AtomicLong masked = new AtomicLong(Files.size(log));
    return () -> {
      long size = log.toFile().length();
      if (size != masked.get()) {
        try {
          mask(log, Math.max(0, masked.getAndSet(size) - longest));
        } catch (IOException e) {
          LOG.debug("{} is masked when its command ends", log, e);
        }
      }
    };
  }

  /** For what nodes wrote, and commands that were cut off or left something running. */
  public static void maskLogs(RunFolder folder) {
    Secrets secrets = of(folder);
    for (File log : Objects.requireNonNullElse(folder.logs().toFile().listFiles(), new File[0])) {
      try {
        secrets.mask(log.toPath(), 0);
      } catch (IOException e) {
        System.err.println("warning: " + log + " may hold a secret: " + e.getMessage());
      }
    }
  }

  private static List<StoreSettings> all(StoreSettings store, List<Follower> followers) {
    return Stream.concat(Stream.of(store), followers.stream().map(Follower::settings)).toList();
  }

  private static Stream<String> inVariable(Map.Entry<String, String> variable) {
    String value = variable.getValue();
    if (variable.getKey().matches(NAMES)) {
      return Stream.of(value);
    }
    return variable.getKey().equals("ETCDCTL_USER")
        ? Stream.of(value.split(":", 2)).skip(1)
        : IN_URL.matcher(value).results().map(found -> found.group(1));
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
