package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.LedgerCall;
import io.ledgerwatch.api.Style;
import io.ledgerwatch.sql.SqlTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One way to write a row, as a branch of the procedure that runs a batch in the server. A write
 * whose condition fails leaves {@code FOUND} false, and the procedure rolls its transaction back.
 */
public record Write(SqlTable table, Kind kind) {
  /** The last three add a difference to an account, and never leave it below zero. */
  public enum Kind {
    REPLACE("UPDATE {table} r SET {column} = {new} WHERE r.{id} = {key} AND r.{column} = {old};"),
    INSERT(
        "INSERT INTO {table} ({id}, {column}) OVERRIDING SYSTEM VALUE VALUES ({key}, {new}) ON CONFLICT DO NOTHING;"),
    DELETE("DELETE FROM {table} r WHERE r.{id} = {key} AND r.{column} = {old};"),
    STAY_ABSENT("PERFORM WHERE NOT EXISTS (SELECT FROM {table} r WHERE r.{id} = {key});"),
    HOLD("PERFORM FROM {table} r WHERE r.{id} = {key} AND r.{column} = {old};"),
    RELATIVE(
        "UPDATE {table} r SET {column} = r.{column} + {new} WHERE r.{id} = {key} AND r.{column} + {new} >= 0;"),
    READ_WRITE(
        "SELECT r.{column} + {new} INTO result FROM {table} r WHERE r.{id} = {key};"
            + " UPDATE {table} r SET {column} = result WHERE r.{id} = {key} AND result >= 0;"),
    LOCKING(
        "SELECT r.{column} + {new} INTO result FROM {table} r WHERE r.{id} = {key} FOR UPDATE;"
            + " UPDATE {table} r SET {column} = result WHERE r.{id} = {key} AND result >= 0;");

    private final String statements;

    Kind(String statements) {
      this.statements = statements;
    }

    /** How a style replaces an account. */
    public static Kind of(Style style) {
      return style.writesDifferences() ? valueOf(style.name()) : REPLACE;
    }
  }

  /**
   * The code of a step that readies a transaction on a connection with none of the run's settings,
   * and leaves nothing to that connection's next user. Its new value is the isolation level.
   */
  public static final int ENTER = -1;

  /**
   * The code of a call of the setup's function. Its new value is the payment's id. Its five numbers
   * are the ids of this step and of the next four.
   */
  public static final int PAY = -2;

  /**
   * The code of a {@link LedgerCall}. Its new value is the payment's id, its old value the
   * function, and its id the number of accounts. The next step's id says how many numbers follow
   * that step.
   */
  public static final int CALL = -3;

  /** An isolation level can be set only at once. */
  private static final String ENTERING =
      """
      IF current_setting('transaction_isolation') = news[w] THEN
      ELSIF news[w] = 'serializable' THEN ROLLBACK; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;
      ELSIF news[w] = 'repeatable read' THEN ROLLBACK; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
      ELSE ROLLBACK; SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
      END IF;
      FOUND := num_nulls(set_config('search_path', %s, true), set_config('lock_timeout', '2s', true),
        set_config('client_min_messages', 'warning', true), set_config('jit', 'off', true),
        set_config('enable_seqscan', 'off', true)) = 0;""";

  /** With a setup, a transaction that has entered takes its other steps as the ledger's role. */
  private static final String HANDING_OVER =
      " FOUND := %s(w + 1, ends[t], codes, ids, olds, news); w := ends[t];";

  static final String STEP_PARAMETERS =
      "(w integer, last integer, codes integer[], ids bigint[], olds text[], news text[])";

  /** The setup's function is planned as in any session. */
  private static final String LEDGER_STEPS =
      """
      WHILE w <= last LOOP
        IF codes[w] = %d THEN
          FOUND := set_config('enable_seqscan', NULL, true) IS NOT NULL;
          IF ids[w + 4] = 0 THEN
            FOUND := %s IS TRUE;
          ELSE
            FOUND := %s IS TRUE;
          END IF;
          w := w + 4;
        ELSIF codes[w] = %d THEN
          FOUND := set_config('enable_seqscan', NULL, true) IS NOT NULL;
          CASE olds[w] %s
          END CASE;
          w := w + 1 + ids[w + 1];
        ELSIF %s
        END IF;
        IF NOT FOUND THEN
          RETURN false;
        END IF;
        w := w + 1;
      END LOOP;""";

  /** The procedure tests for them in this order, so the frequent ones come first. */
  private static final List<Write> ALL = all();

  private static final String PARAMETERS =
      "(wait_for_each boolean, ends integer[], codes integer[], ids bigint[], olds text[],"
          + " news text[], INOUT refused integer[])";

  /**
   * {@code ends} gives the last write of each transaction. With {@code wait_for_each} false, the
   * transactions commit without waiting, and one more at the end waits as the server is set to. The
   * WAL is flushed and replicated in order, so that wait covers them all.
   *
   * <p>A lone transaction is committed by the end of the call. So nothing can fail after its
   * commit.
   *
   * <p>Nothing is acknowledged until the call ends, so slow commits in a row would look like an
   * outage. After 200 ms it stops, and ends {@code refused} with minus the number that it has
   * tried. With {@code wait_for_each} null, each waits and it never stops: the plan has fixed the
   * number.
   */
  private static final String BODY =
      """
      #variable_conflict use_variable
      DECLARE
        w integer := 1;
        began timestamptz := clock_timestamp();
        result numeric;
        is_listed boolean := to_regprocedure(%4$s) IS NOT NULL;
      BEGIN
        IF NOT wait_for_each THEN
          SET synchronous_commit = off;
          COMMIT;
        END IF;
        <<transactions>>
        FOR t IN 1 .. cardinality(ends) LOOP
          IF t > 1 AND wait_for_each AND clock_timestamp() - began > interval '200 ms' THEN
            refused := refused || (1 - t);
            EXIT;
          END IF;
          WHILE w <= ends[t] LOOP
            IF codes[w] < 0 THEN %2$s
            ELSIF %1$s
            END IF;
            IF is_listed AND FOUND AND w = ends[t] THEN
              FOUND := %3$s;
            END IF;
            IF NOT FOUND THEN
              ROLLBACK;
              refused := refused || t;
              w := ends[t] + 1;
              CONTINUE transactions;
            END IF;
            w := w + 1;
          END LOOP;
          IF cardinality(ends) > 1 OR NOT wait_for_each THEN
            COMMIT;
          END IF;
        END LOOP;
        IF NOT wait_for_each THEN
          RESET synchronous_commit;
          PERFORM pg_logical_emit_message(true, 'ledgerwatch', '');
          COMMIT;
        END IF;
      END""";

  /** The ids of the steps of a {@link #CALL}. */
  public static List<Long> ids(LedgerCall call) {
    long accounts = call.accounts().size();
    return Stream.of(
            List.of(accounts, accounts + call.amounts().size()), call.accounts(), call.amounts())
        .flatMap(List::stream)
        .toList();
  }

  public int code() {
    return ALL.indexOf(this);
  }

  static String createProcedure(SchemaNames layout) {
    String entering = ENTERING.formatted(SchemaNames.literal(layout.searchPath()));
    if (layout.columns().setup().isPresent()) {
      entering += HANDING_OVER.formatted(new LedgerCalls(layout).writer());
    }
    String end = new ListingTriggers(layout).end();
    return "CREATE OR REPLACE PROCEDURE %s%s LANGUAGE plpgsql AS %s"
        .formatted(
            layout.procedure(),
            PARAMETERS,
            SchemaNames.literal(
                BODY.formatted(branches(layout), entering, end, SchemaNames.literal(end))));
  }

  /** The statements of a function with the {@link #STEP_PARAMETERS}. */
  static String ledgerSteps(SchemaNames layout) {
    String calls =
        Stream.of(LedgerCall.Function.values())
            .map(
                function ->
                    "WHEN '%s' THEN FOUND := %s IS TRUE;"
                        .formatted(
                            function.label(),
                            layout.call(
                                function, "news[w]", "(ids[w + 2:w + 1 + ids[w + 1]])", "ids[w]")))
            .collect(Collectors.joining("\n    "));
    return LEDGER_STEPS.formatted(
        PAY,
        layout.transfer("news[w]", "ids[w]", "ids[w + 1]", "ids[w + 2]"),
        layout.transfer(
            "news[w]", "ids[w]", "ids[w + 1]", "ids[w + 2]", "ids[w + 3]", "ids[w + 4]"),
        CALL,
        calls,
        branches(layout));
  }

  private static String branches(SchemaNames layout) {
    return IntStream.range(0, ALL.size())
        .mapToObj(
            code ->
                "codes[w] = "
                    + code
                    + " THEN "
                    + ALL.get(code).statements(layout, "ids[w]", "olds[w]", "news[w]"))
        .collect(Collectors.joining("\n      ELSIF "));
  }

  static String signature(SchemaNames layout) {
    return layout.procedure() + PARAMETERS;
  }

  /** The statement by itself, outside the procedure, for a kind that needs no variable. */
  public String alone(SchemaNames layout, long id, @Nullable String old, String now) {
    return statements(
        layout,
        Long.toString(id),
        old == null ? "NULL" : SchemaNames.literal(old),
        SchemaNames.literal(now));
  }

  /** All blanks are filled in one pass, as a name may look like one. */
  private String statements(SchemaNames layout, String key, String old, String now) {
    String cast = table == SqlTable.ACCOUNT ? "::bigint" : "";
    Map<String, String> words =
        Map.of(
            "table",
            layout.name(table),
            "id",
            layout.quotedId(table),
            "column",
            layout.quotedColumn(table),
            "key",
            key,
            "old",
            old + cast,
            "new",
            now + cast);
    return Pattern.compile("\\{(\\w+)}")
        .matcher(kind.statements)
        .replaceAll(blank -> Matcher.quoteReplacement(words.get(blank.group(1))));
  }

  private static List<Write> all() {
    List<Write> all = new ArrayList<>();
    all.add(new Write(SqlTable.RECEIPT, Kind.REPLACE));
    Stream.of(Style.values())
        .forEach(style -> all.add(new Write(SqlTable.ACCOUNT, Kind.of(style))));
    for (Kind kind : List.of(Kind.INSERT, Kind.REPLACE, Kind.DELETE, Kind.STAY_ABSENT)) {
      Stream.of(SqlTable.values()).forEach(table -> all.add(new Write(table, kind)));
    }
    Stream.of(SqlTable.values()).forEach(table -> all.add(new Write(table, Kind.HOLD)));
    return all.stream().distinct().toList();
  }
}
