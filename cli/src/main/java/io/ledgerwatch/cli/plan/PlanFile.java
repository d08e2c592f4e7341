package io.ledgerwatch.cli.plan;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** The text of a plan and the overrides on it. It knows where each value came from. Immutable. */
public final class PlanFile {
  static final TomlMapper TOML = new TomlMapper();
  private static final Pattern PASTED = Pattern.compile("[\\u00a0\\u2018-\\u201d]");
  private static final Pattern ENDS_A_VALUE = Pattern.compile("([\\]}]|\"{3}|'{3})\\s*(#|$)");
  private static final Pattern BARE_TEXT =
      Pattern.compile("([\\w.-]+)\\s*=\\s*([\\w/][^\"'#=,\\[{]*?)\\s*(#.*)?");

  private final String name;
  private final String text;
  private final Path folder;
  private final List<Setting> settings;

  private PlanFile(String name, String text, Path folder, List<Setting> settings) {
    this.name = name;
    this.text = text;
    this.folder = folder;
    this.settings = settings;
  }

  public static PlanFile read(Path file) {
    String text = TextFile.read(file);
    if (text.lines().allMatch(line -> line.isBlank() || line.strip().startsWith("#"))) {
      throw new UsageException(file + ": the plan is empty; `ledgerwatch init` writes one");
    }
    return new PlanFile(file.toString(), text, file.toAbsolutePath().resolveSibling(""), List.of());
  }

  /** A plan that is in no file. Its paths start at the working folder. */
  public static PlanFile of(String name, String toml) {
    return new PlanFile(name, toml, Path.of("").toAbsolutePath(), List.of());
  }

  /** A short clean run that fits two cores. */
  public static PlanFile quick() {
    return of("the built-in plan", resource("quick.toml"));
  }

  /** The text of a plan with every key, and a comment on each. */
  public static String template() {
    return resource("template.toml");
  }

  /** The same with one {@code KEY=VALUE} more. A value that is not TOML is taken as text. */
  public PlanFile set(String assignment) {
    int equals = assignment.indexOf('=');
    String key = assignment.substring(0, Math.max(equals, 0)).strip();
    if (!key.matches("[\\w-]+(\\.[\\w-]+|\\[\\d+\\])*")) {
      throw new UsageException("--set " + assignment + ": expected KEY=VALUE, as in load.rate=500");
    }
    JsonPointer path = JsonPointer.compile("/" + key.replaceAll("[.\\[]", "/").replace("]", ""));
    Setting setting =
        new Setting(
            TypedSecrets.repeatable(assignment), path, assignment.substring(equals + 1).strip());
    return new PlanFile(
        name, text, folder, Stream.concat(settings.stream(), Stream.of(setting)).toList());
  }

  /**
   * Checks the plan and fills in its defaults.
   *
   * @throws UsageException with the place, the key and the cause of the first mistake
   */
  public Plan plan() {
    PlanTable root = root();
    Plan plan = PlanReader.read(root);
    FaultReader.requireInTime(root, plan);
    plan.store()
        .missingJar()
        .ifPresent(
            jar -> {
              throw root.table("store").error("jars", jar + ": no such file");
            });
    return plan;
  }

  /** The same for a run that has been made, whose jars need not be here now. */
  public Plan pastPlan() {
    return PlanReader.read(root());
  }

  /** Whether the plan or an override gives this key, such as {@code bank.accounts}, a value. */
  public boolean sets(String key) {
    return root().given(key).isPresent();
  }

  PlanTable root() {
    JsonNode tree;
    try {
      tree = TOML.readTree(text);
    } catch (JacksonException e) {
      throw notToml(e);
    }
    settings.forEach(setting -> setting.applyTo(tree));
    return new PlanTable(this, JsonPointer.empty(), tree);
  }

  /** The keys of a plan that some release has written, as they stand. */
  public static JsonNode tree(String toml) {
    return TOML.readTree(toml);
  }

  /** A TOML value, or else the text as it stands. */
  static JsonNode value(String text) {
    try {
      return TOML.readTree("value = " + text).path("value");
    } catch (JacksonException bareText) {
      return StringNode.valueOf(text);
    }
  }

  Path resolve(String path) {
    return GivenPath.plain(folder.resolve(path));
  }

  /** The override or the line that gave this key, or else its table. */
  String placeOf(JsonPointer key) {
    for (int i = settings.size() - 1; i >= 0; i--) {
      String given = settings.get(i).path + "/";
      if ((key + "/").startsWith(given) || given.startsWith(key + "/")) {
        return "--set " + settings.get(i).assignment;
      }
    }
    JsonNode whole = TOML.readTree(text);
    JsonPointer known = key;
    while (whole.at(known).isMissingNode()) {
      known = known.head();
    }
    return known.matches() ? name : name + ":" + lineOf(known);
  }

  /** The parser keeps no positions, so this finds the longest start of the text without the key. */
  private int lineOf(JsonPointer key) {
    List<String> lines = text.lines().toList();
    int without = 0;
    int with = lines.size();
    while (with - without > 1) {
      int middle = (without + with) >>> 1;
      if (start(lines, middle).at(key).isMissingNode()) {
        without = middle;
      } else {
        with = middle;
      }
    }
    return with;
  }

  /** A value of several lines belongs to the line where it began. */
  private JsonNode start(List<String> lines, int least) {
    for (int count = least; count < lines.size(); count++) {
      if (count > least && !ENDS_A_VALUE.matcher(lines.get(count - 1)).find()) {
        continue;
      }
      try {
        return TOML.readTree(String.join("\n", lines.subList(0, count)));
      } catch (JacksonException insideAValue) {
        // It ends on a later line.
      }
    }
    return TOML.readTree(text);
  }

  private UsageException notToml(JacksonException e) {
    int line = e.getLocation() == null ? 1 : Math.max(1, e.getLocation().getLineNr());
    String typed = text.lines().skip(line - 1L).findFirst().orElse("").strip();
    String shown = TypedSecrets.repeatable(typed);
    Matcher bare = BARE_TEXT.matcher(typed);
    String why = " (%s): %.100s".formatted(e.getOriginalMessage(), shown);
    if (PASTED.matcher(typed).find()) {
      why = "; retype its no-break spaces or curly quotes: %.100s".formatted(shown);
    } else if (bare.matches() && value(bare.group(2)).equals(StringNode.valueOf(bare.group(2)))) {
      why =
          "; add quotes: %.60s = \"%.60s\""
              .formatted(bare.group(1), shown.equals(typed) ? bare.group(2) : "...");
    }
    return new UsageException("%s:%d: not valid TOML%s".formatted(name, line, why));
  }

  static String resource(String name) {
    try (InputStream in = Objects.requireNonNull(PlanFile.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private record Setting(String assignment, JsonPointer path, String value) {
    void applyTo(JsonNode tree) {
      JsonNode parent = tree;
      JsonPointer rest = path;
      for (; !rest.tail().matches(); rest = rest.tail()) {
        parent = child(parent, rest);
      }
      if (!(parent instanceof ObjectNode table)) {
        throw new UsageException("--set " + assignment + ": " + rest + " is not in a table");
      }
      table.set(rest.getMatchingProperty(), PlanFile.value(value));
    }

    /** Makes what is missing on the way: a table, a list, or the next entry of a list. */
    private JsonNode child(JsonNode parent, JsonPointer step) {
      String key = step.getMatchingProperty();
      int index = step.getMatchingIndex();
      if (parent instanceof ObjectNode table) {
        if (table.has(key)) {
          return table.get(key);
        }
        return step.tail().mayMatchElement() ? table.putArray(key) : table.putObject(key);
      }
      if (parent instanceof ArrayNode list && index >= 0 && index <= list.size()) {
        return index == list.size() ? list.addObject() : list.get(index);
      }
      throw new UsageException("--set " + assignment + ": the plan has no entry " + key + " there");
    }
  }
}
