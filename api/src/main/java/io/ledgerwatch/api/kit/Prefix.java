package io.ledgerwatch.api.kit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.Pins;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * The place in a store where a run may write, and the rules for taking and clearing it. A run marks
 * it with a row named {@code owner}. Only in a marked prefix, and only with a name and value that a
 * run could have written, does a row count as Ledgerwatch's.
 *
 * <p>A second row, {@code in-use}, stands from the claim to the release. A live run may write
 * nothing for minutes, so silence alone never shows that its rows may go.
 */
public abstract class Prefix implements Names.Pages {
  /** The folder for an adapter's pins. */
  public static final String PINS = "pin/";

  private static final String OWNER = "owner";
  private static final String IN_USE = "in-use";
  private static final Set<String> PIN_NAMES = Set.of(PINS + Pins.AUDIT, PINS + Pins.DOCTOR);
  private static final String HOLDER = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}";
  private static final String MARK = "ledgerwatch";

  /** All that a run or a doctor puts in a receipt, as a pattern that SQL servers read too. */
  public static final String RECEIPT =
      "[0-9]+(( [0-9]+){0,5}|( [0-9]+){3}( [0-9]+ [-+][0-9]+){1,6})";

  /** A receipt, or an account's balance. */
  private static final Pattern NUMBERS = Pattern.compile("-?" + RECEIPT);

  /** Long enough for several heartbeats of a live run. */
  private static final Duration QUIET = Duration.ofMillis(1500);

  private final String description;
  private final Writer writer;

  /** Tells this claim, which may be tried again, from every other. */
  private final byte[] holder = UUID.randomUUID().toString().getBytes(UTF_8);

  protected Prefix(String description, Writer writer) {
    this.description = description;
    this.writer = writer;
  }

  /** Deletes these rows, which are neighbours in name order. */
  protected abstract void delete(List<String> names);

  /** Deletes everything under a prefix that has only Ledgerwatch's rows. */
  protected void deleteAll() {
    deleteOurs();
  }

  /** Whether the adapter could have written this value for a pin. */
  protected boolean isPin(byte[] value) {
    return true;
  }

  /** Readies an empty prefix for a run. */
  protected void create() {}

  /** Describes a row that Ledgerwatch did not write, if there is one. */
  protected Optional<String> foreignRow() {
    boolean marked = marked();
    List<String> foreign = new ArrayList<>();
    if (marked) {
      Names.forEachPage(
          this,
          "",
          null,
          page ->
              page.stream()
                  .filter(row -> foreign.isEmpty() && !isOurs(row))
                  .map(NamedRow::name)
                  .forEach(foreign::add));
    } else {
      page("", null, 1).forEach(row -> foreign.add(row.name()));
    }
    return foreign.stream().findFirst();
  }

  /** Empties, marks and holds the prefix, unless it has foreign data or another run holds it. */
  public final void claim() {
    Optional<String> foreign = foreignRow();
    if (foreign.isPresent()) {
      throw new IllegalArgumentException(
          description
              + " holds data that Ledgerwatch did not write, such as \""
              + foreign.get().replaceAll("\\p{Cntrl}", "?")
              + "\"; choose another store.prefix");
    }
    try {
      if (marked()) {
        requireQuiet();
        hold();
        deleteAll();
      }
      create();
      mark();
      hold();
    } catch (RuntimeException e) {
      letGo(e);
      throw e;
    }
  }

  /** Lets a later run claim the prefix, and drops the pins. The other rows stay until then. */
  public final void release() {
    if (marked()) {
      free();
    } else if (markers().isEmpty() && pins().isEmpty()) {
      return;
    } else {
      // The store lost the mark during the run. Without it, nothing would remove what came after.
      mark();
    }
    pins().forEach(pin -> delete(List.of(pin.name())));
  }

  /** Deletes Ledgerwatch's rows, also those of a run that was killed, and leaves any others. */
  public final void remove() {
    if (!marked()) {
      return;
    }
    requireQuiet();
    try {
      if (foreignRow().isEmpty()) {
        deleteAll();
      } else {
        deleteOurs();
      }
    } catch (IllegalArgumentException refusal) {
      release(); // The rows that stay are a finished run's, and hold nobody up.
      throw refusal;
    }
  }

  /** In pieces: one transaction of millions of deletions would stall the whole store. */
  private void deleteOurs() {
    Names.forEachPage(
        this,
        "",
        null,
        page -> {
          int first = 0;
          for (int i = 0; i <= page.size(); i++) {
            if (i == page.size() || !isRunData(page.get(i))) {
              if (first < i) {
                delete(page.subList(first, i).stream().map(NamedRow::name).toList());
              }
              first = i + 1;
            }
          }
        });
    // Last, so that a removal that was cut short can be run again.
    free();
    delete(List.of(OWNER));
  }

  private void free() {
    if (row(IN_USE).filter(this::isOurs).isPresent()) {
      delete(List.of(IN_USE));
    }
  }

  /** A fill leaves a row that exists alone, so of two claims at once only one gets the prefix. */
  private void hold() {
    writer.fill(List.of(IN_USE), holder);
    if (!has(IN_USE, holder)) {
      throw new IllegalArgumentException(
          "another run holds "
              + description
              + "; choose another store.prefix or, if that run was killed, remove its rows with"
              + " `ledgerwatch clean PLAN`");
    }
  }

  /** A claim that fails halfway must not leave the prefix held. */
  private void letGo(RuntimeException failure) {
    try {
      if (has(IN_USE, holder)) {
        delete(List.of(IN_USE));
      }
    } catch (RuntimeException e) {
      failure.addSuppressed(e);
    }
  }

  private List<NamedRow> pins() {
    return PIN_NAMES.stream().flatMap(name -> row(name).stream()).filter(this::isRunData).toList();
  }

  private void mark() {
    writer.fill(List.of(OWNER), MARK.getBytes(UTF_8));
  }

  private boolean marked() {
    return has(OWNER, MARK.getBytes(UTF_8));
  }

  private boolean has(String name, byte[] value) {
    return row(name).filter(row -> Arrays.equals(row.value(), value)).isPresent();
  }

  private Optional<NamedRow> row(String name) {
    return page(name, name + '\0', 1).stream().findFirst();
  }

  private boolean isOurs(NamedRow row) {
    return switch (row.name()) {
      case OWNER -> true;
      case IN_USE -> new String(row.value(), UTF_8).matches(HOLDER);
      default -> isRunData(row);
    };
  }

  private boolean isRunData(NamedRow row) {
    if (PIN_NAMES.contains(row.name())) {
      return isPin(row.value());
    }
    long key = Keys.parse(row.name());
    return !Names.isStray(key)
        && (Keys.table(key) == Keys.MARKERS
            || NUMBERS.matcher(new String(row.value(), UTF_8)).matches());
  }

  private void requireQuiet() {
    List<String> before = markers();
    try {
      Thread.sleep(QUIET.toMillis());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
    if (!before.equals(markers())) {
      throw new IllegalArgumentException(
          "another run is using " + description + "; stop it, or choose another store.prefix");
    }
  }

  private List<String> markers() {
    String folder = Keys.folder(Keys.MARKERS);
    return page(folder, Names.endOf(folder), Names.PAGE_ROWS).stream()
        .map(row -> row.name() + "=" + new String(row.value(), UTF_8))
        .toList();
  }
}
