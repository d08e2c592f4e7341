package io.ledgerwatch.postgresql.client;

import io.ledgerwatch.api.Style;
import io.ledgerwatch.sql.SqlTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One way to write a row, as a branch of the procedure that runs a batch in the server. A write
 * whose condition fails leaves {@code FOUND} false, and the procedure rolls its transaction back.
 */
public record Write(SqlTable table, Kind kind) {
  /** The last three add a difference to an account, and never leave it below zero. */
  public enum Kind {
    REPLACE("UPDATE {table} SET {column} = {new} WHERE id = ids[w] AND {column} = {old};"),
    INSERT("INSERT INTO {table} (id, {column}) VALUES (ids[w], {new}) ON CONFLICT DO NOTHING;"),
    DELETE("DELETE FROM {table} WHERE id = ids[w] AND {column} = {old};"),
    STAY_ABSENT("PERFORM WHERE NOT EXISTS (SELECT FROM {table} WHERE id = ids[w]);"),
    RELATIVE(
        "UPDATE {table} SET balance = balance + {new} WHERE id = ids[w] AND balance + {new} >= 0;"),
    READ_WRITE(
        "SELECT balance + {new} INTO result FROM {table} WHERE id = ids[w];"
            + " UPDATE {table} SET balance = result WHERE id = ids[w] AND result >= 0;"),
    LOCKING(
        "SELECT balance + {new} INTO result FROM {table} WHERE id = ids[w] FOR UPDATE;"
            + " UPDATE {table} SET balance = result WHERE id = ids[w] AND result >= 0;");

    private final String statements;

    Kind(String statements) {
      this.statements = statements;
    }

    /** How a style replaces an account. */
    public static Kind of(Style style) {
      return style.writesDifferences() ? valueOf(style.name()) : REPLACE;
    }
  }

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
   */
  private static final String BODY =
      """
      DECLARE
        w integer := 1;
        result bigint;
      BEGIN
        IF NOT wait_for_each THEN
          SET synchronous_commit = off;
          COMMIT;
        END IF;
        <<transactions>>
        FOR t IN 1 .. cardinality(ends) LOOP
          WHILE w <= ends[t] LOOP
            IF %s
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

  public int code() {
    return ALL.indexOf(this);
  }

  static String createProcedure(SchemaNames layout) {
    String branches =
        IntStream.range(0, ALL.size())
            .mapToObj(code -> "codes[w] = " + code + " THEN " + ALL.get(code).statements(layout))
            .collect(Collectors.joining("\n      ELSIF "));
    return "CREATE OR REPLACE PROCEDURE %s%s LANGUAGE plpgsql AS %s"
        .formatted(layout.procedure(), PARAMETERS, SchemaNames.literal(BODY.formatted(branches)));
  }

  static String dropProcedure(SchemaNames layout) {
    return "DROP PROCEDURE IF EXISTS " + layout.procedure() + PARAMETERS;
  }

  private String statements(SchemaNames layout) {
    String cast = table == SqlTable.ACCOUNT ? "::bigint" : "";
    return kind.statements
        .replace("{column}", table.column())
        .replace("{old}", "olds[w]" + cast)
        .replace("{new}", "news[w]" + cast)
        .replace("{table}", layout.name(table)); // Last: the schema's name may hold anything.
  }

  private static List<Write> all() {
    List<Write> all = new ArrayList<>();
    all.add(new Write(SqlTable.RECEIPT, Kind.REPLACE));
    Stream.of(Style.values())
        .forEach(style -> all.add(new Write(SqlTable.ACCOUNT, Kind.of(style))));
    for (Kind kind : List.of(Kind.INSERT, Kind.REPLACE, Kind.DELETE, Kind.STAY_ABSENT)) {
      Stream.of(SqlTable.values()).forEach(table -> all.add(new Write(table, kind)));
    }
    return all.stream().distinct().toList();
  }
}
