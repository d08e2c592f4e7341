package io.ledgerwatch.api.kit;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A plan's {@code [store.options]}. A bad one is an {@link IllegalArgumentException} that names the
 * option, and never shows its value.
 */
public final class Options {
  /** The option that says how the variables with the login begin. */
  public static final String LOGIN_FROM = "login_from";

  /** The option as which an adapter is given the plan's {@code store.write_endpoint}. */
  public static final String WRITE_ENDPOINT = "write_endpoint";

  /** How they begin for the store. */
  public static final String STORE_LOGIN = "LEDGERWATCH_STORE";

  /** How they begin for a follower, whose name comes next. */
  public static final String FOLLOWER_LOGIN = "LEDGERWATCH_FOLLOWER_";

  private static final List<String> COMMON =
      List.of(LOGIN_FROM, "user_file", "password_file", "tls", "ca_file", "cert_file", "key_file");

  private final Map<String, String> values;

  /** Refuses any option but those for credentials and TLS, and those named here. */
  public Options(Map<String, String> values, String... known) {
    this(values, List.of(), known);
  }

  /** The same, with some that several adapters share. */
  public Options(Map<String, String> values, List<String> shared, String... known) {
    this.values = values;
    Set<String> allowed = new TreeSet<>(COMMON);
    allowed.addAll(shared);
    allowed.addAll(List.of(known));
    for (String name : values.keySet()) {
      if (name.equals(WRITE_ENDPOINT) && !allowed.contains(name)) {
        throw new IllegalArgumentException("store.write_endpoint: this store's adapter takes none");
      }
      if (!allowed.contains(name)) {
        throw bad(name, "is unknown; there are: " + String.join(", ", allowed));
      }
    }
  }

  public Optional<String> text(String name) {
    return Optional.ofNullable(values.get(name));
  }

  /** One of the values given, of which the first is the default. */
  public String choice(String name, String... choices) {
    String value = text(name).orElse(choices[0]);
    if (!List.of(choices).contains(value)) {
      throw bad(name, "must be one of: " + String.join(", ", choices));
    }
    return value;
  }

  /** Where transfers go, if not straight to a member. */
  public Optional<Endpoint> writeEndpoint() {
    return text(WRITE_ENDPOINT).map(text -> Endpoint.parse(text, "store.write_endpoint"));
  }

  public boolean flag(String name) {
    return choice(name, "false", "true").equals("true");
  }

  public long number(String name, long fallback, long min, long max) {
    String value = text(name).orElse(Long.toString(fallback));
    if (!value.matches("[0-9]{1,18}")
        || Long.parseLong(value) < min
        || Long.parseLong(value) > max) {
      throw bad(name, "must be a whole number from " + min + " to " + max);
    }
    return Long.parseLong(value);
  }

  /** A time such as {@code "20s"} or {@code "2m"}. The numbers here are seconds. */
  public Duration seconds(String name, long fallback, long min, long max) {
    String value = text(name).orElse(fallback + "s");
    long seconds =
        value.matches("[0-9]{1,6}[sm]")
            ? Long.parseLong(value, 0, value.length() - 1, 10) * (value.endsWith("m") ? 60 : 1)
            : -1;
    if (seconds < min || seconds > max) {
      throw bad(
          name, "must be whole seconds or minutes from \"%ds\" to \"%ds\"".formatted(min, max));
    }
    return Duration.ofSeconds(seconds);
  }

  /** The text of the file that an option names, without a byte order mark. */
  public Optional<String> file(String name) {
    return text(name)
        .map(
            path -> {
              try {
                return Files.readString(Path.of(path)).replaceFirst("^\uFEFF", "");
              } catch (IOException e) {
                throw bad(
                    name,
                    "names a file that cannot be read as text ("
                        + e.getClass().getSimpleName()
                        + ")");
              }
            });
  }

  /** Who to log in as: from the files that the options name, or else from the environment. */
  public Optional<Login> login() {
    Optional<String> user = secret("user");
    Optional<String> password = secret("password");
    if (user.isPresent() != password.isPresent()) {
      throw new IllegalArgumentException(
          "a login needs both a user and a password: set %s and %s, or the options user_file and password_file"
              .formatted(variableName("user"), variableName("password")));
    }
    return user.map(name -> new Login(name, password.orElseThrow()));
  }

  /** The names of the variables with the login, less {@code _USER} and {@code _PASSWORD}. */
  public String loginFrom() {
    String start = text(LOGIN_FROM).orElse(STORE_LOGIN);
    if (!start.matches("[A-Z_][A-Z0-9_]*")) {
      throw bad(LOGIN_FROM, "must have only capitals, digits and underscores");
    }
    return start;
  }

  /** Whether a login is given. It reads no file. */
  public boolean hasLogin() {
    return Stream.of("user", "password")
        .anyMatch(name -> text(name + "_file").or(() -> variable(name)).isPresent());
  }

  /**
   * A command for the user that first puts the login in these two variables, from wherever {@link
   * #login} finds it. It shows no secret. Without a login it is the command as given.
   */
  public List<String> withLogin(String userVariable, String passwordVariable, List<String> words) {
    if (!hasLogin()) {
      return words;
    }
    String script =
        "%s=%s %s=%s exec \"$@\""
            .formatted(userVariable, inShell("user"), passwordVariable, inShell("password"));
    return Stream.concat(Stream.of("sh", "-c", script, "sh"), words.stream()).toList();
  }

  /** The program that the option {@code binary} names, or else the one on the path. */
  public String binary(String program, String howToInstall) {
    return text("binary")
        .map(path -> programs(Stream.of(Path.of(path))).findFirst())
        .orElseGet(() -> onPath(program))
        .map(Path::toString)
        .orElseThrow(
            () ->
                text("binary")
                    .map(
                        path ->
                            new IllegalArgumentException(
                                "cannot find the program %s at %s; store.options.binary must name that file"
                                    .formatted(program, path)))
                    .orElseGet(() -> noProgram(program, howToInstall)));
  }

  /** The refusal of a plan whose throwaway cluster has no server to run. */
  public static IllegalArgumentException noProgram(String program, String howToInstall) {
    return new IllegalArgumentException(
        "cannot find the program %s: %s, or give its path in store.options.binary, or give store.endpoints"
            .formatted(program, howToInstall));
  }

  /** The first program of that name on the path. */
  public static Optional<Path> onPath(String program) {
    return allOnPath(program).findFirst();
  }

  /** Every program of that name on the path, in its order. */
  public static Stream<Path> allOnPath(String program) {
    return programs(
        Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
            .map(folder -> Path.of(folder, program)));
  }

  private static Stream<Path> programs(Stream<Path> candidates) {
    return candidates
        .filter(path -> Files.isRegularFile(path) && Files.isExecutable(path))
        .map(Path::toAbsolutePath);
  }

  static IllegalArgumentException bad(String name, String why) {
    return new IllegalArgumentException("store.options." + name + " " + why);
  }

  private Optional<String> secret(String name) {
    return file(name + "_file")
        .map(text -> text.replaceFirst("[\r\n]+\\z", ""))
        .or(() -> variable(name))
        .filter(text -> !text.isEmpty());
  }

  /** A file is read as {@link #login} reads it: without a byte order mark or a Windows line end. */
  private String inShell(String name) {
    String read = "\"$(sed \"1s/^$(printf \"\\357\\273\\277\")//\" <\"%s\" | tr -d \"\\r\")\"";
    return text(name + "_file")
        .map(path -> read.formatted(path.replaceAll("[\"$`\\\\]", "\\\\$0")))
        .orElse("\"$" + variableName(name) + "\"");
  }

  private Optional<String> variable(String name) {
    return Optional.ofNullable(System.getenv(variableName(name))).filter(text -> !text.isEmpty());
  }

  private String variableName(String name) {
    return loginFrom() + "_" + name.toUpperCase(Locale.ROOT);
  }

  /** Credentials, which do not show when printed. */
  public record Login(String user, String password) {
    @Override
    public String toString() {
      return "Login[hidden]";
    }
  }
}
