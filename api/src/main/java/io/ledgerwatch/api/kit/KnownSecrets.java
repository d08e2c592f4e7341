package io.ledgerwatch.api.kit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.StoreSettings;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The secrets in an environment and in some files, to keep them out of text. The files are read at
 * each use, so one may be made or changed later, and what it held before stays secret. Thread-safe.
 */
public final class KnownSecrets {
  /** Anything shorter is in every text by chance. */
  public static final int SHORTEST = 4;

  private static final String NAMES =
      "(?i).*(PASSWORD|PASSWD|PASSPHRASE|_PASS|SSHPASS|_PWD|TOKEN|SECRET|(API|ACCESS|SECRET)_KEY)";

  private static final String HIDDEN = "[hidden]";
  private static final KnownSecrets OF_PROCESS = new KnownSecrets(System.getenv());

  private final Set<String> files = new HashSet<>();
  private final Set<String> texts = new HashSet<>();
  private List<String> spellings = List.of();

  public KnownSecrets(Map<String, String> environment) {
    environment.entrySet().stream().flatMap(KnownSecrets::inVariable).forEach(this::learn);
  }

  /** Those that this process's children may print. */
  public static KnownSecrets ofProcess() {
    return OF_PROCESS;
  }

  public synchronized void watch(Path file) {
    files.add(file.toString());
  }

  /**
   * Stops reading the files, for a process that goes on to another run. What they held stays
   * secret.
   */
  public synchronized void forgetFiles() {
    files.clear();
  }

  /** Takes in the files of a store's login, and any password in its dialect's file. */
  public synchronized void watch(StoreSettings store) {
    Stream.of("password_file", "key_file", "cert_file", "token_file")
        .map(store.options()::get)
        .filter(Objects::nonNull)
        .forEach(files::add);
    Stream.ofNullable(store.options().get("dialect"))
        .flatMap(KnownSecrets::read)
        .flatMap(String::lines)
        .flatMap(ConnectionStrings::passwordsIn)
        .forEach(this::learn);
  }

  /**
   * Each line of each secret as it is, and as JSON, a URL, a shell's trace and HTML have it.
   * Longest first.
   */
  public synchronized List<String> spellings() {
    files.stream().flatMap(KnownSecrets::read).forEach(this::learn);
    return spellings;
  }

  public String hide(String text) {
    return hider().apply(text);
  }

  /** Hides those that are known now, in many texts. */
  public UnaryOperator<String> hider() {
    return hiding(spellings().stream().map(KnownSecrets::everywhere).toList());
  }

  /**
   * The same for names and commands, which must stay usable. An everyday word is hidden there only
   * where it stands as a password.
   */
  public UnaryOperator<String> sparingHider() {
    return hiding(
        spellings().stream()
            .map(secret -> isEveryday(secret) ? asAPassword(secret) : everywhere(secret))
            .toList());
  }

  private static UnaryOperator<String> everywhere(String secret) {
    return text -> text.replace(secret, HIDDEN);
  }

  private static UnaryOperator<String> asAPassword(String word) {
    Pattern place =
        Pattern.compile("(?<=:)%1$s(?=@)|(?<=(?i:password[= ]|pwd=)| -p)%1$s\\b".formatted(word));
    return text -> place.matcher(text).replaceAll(HIDDEN);
  }

  private static UnaryOperator<String> hiding(List<UnaryOperator<String>> steps) {
    return text -> {
      String hidden = text;
      for (UnaryOperator<String> step : steps) {
        hidden = step.apply(hidden);
      }
      return hidden;
    };
  }

  /** As a password, {@code postgres} or {@code 5432} is in many a command by chance. */
  public static boolean isEveryday(String secret) {
    return secret.matches("[a-z]{1,16}|\\d{1,8}");
  }

  private void learn(String text) {
    if (texts.add(text)) {
      spellings =
          texts.stream()
              .flatMap(String::lines)
              .map(line -> line.replace("\uFEFF", "").strip())
              .filter(secret -> secret.length() >= SHORTEST)
              .flatMap(
                  each ->
                      Stream.of(
                          each,
                          inJson(each),
                          URLEncoder.encode(each, UTF_8),
                          URLEncoder.encode(each, UTF_8).replace("+", "%20"),
                          each.replace("'", "'\\''"),
                          each.replace("'", "'\"'\"'")))
              .flatMap(each -> Stream.of(each, inHtml(each)))
              .distinct()
              .sorted(Comparator.comparingInt(String::length).reversed())
              .toList();
    }
  }

  private static Stream<String> inVariable(Map.Entry<String, String> variable) {
    String value = variable.getValue();
    if (variable.getKey().matches(NAMES)) {
      return Stream.of(value);
    }
    return variable.getKey().equals("ETCDCTL_USER")
        ? Stream.of(value.split(":", 2)).skip(1)
        : ConnectionStrings.passwordsIn(value);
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
    StringBuilder json = new StringBuilder();
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      int named = "\"\\\b\f\t".indexOf(c);
      if (named >= 0) {
        json.append('\\').append("\"\\bft".charAt(named));
      } else {
        json.append(c < ' ' ? "\\u%04X".formatted((int) c) : String.valueOf(c));
      }
    }
    return json.toString();
  }

  private static String inHtml(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }
}
