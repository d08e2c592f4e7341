package io.ledgerwatch.mariadb.binlog;

/**
 * The name of a commit.
 *
 * @param origin all before its number: {@code 0-1-} on MariaDB, and on MySQL a UUID and perhaps a
 *     tag, each with its colon
 */
public record Gtid(String origin, long number) {
  /** Reads one of MariaDB's, such as {@code 0-1-4711}. */
  public static Gtid ofMariadb(String text) {
    int end = text.lastIndexOf('-') + 1;
    return new Gtid(text.substring(0, end), Long.parseLong(text.substring(end)));
  }

  /** MariaDB's servers go on with a domain's numbers. Each of MySQL's has its own. */
  public boolean hasDomain() {
    return origin.endsWith("-");
  }

  public long domain() {
    return Long.parseLong(origin, 0, origin.indexOf('-'), 10);
  }

  public boolean isIn(long domain) {
    return domain() == domain;
  }

  public Gtid previous() {
    return new Gtid(origin, number - 1);
  }

  @Override
  public String toString() {
    return origin + number;
  }
}
