package io.ledgerwatch.cli.plan;

/** How a command ends when it has no verdict. Status 1 means a violation, so no failure has it. */
public final class ExitStatus {
  public static final int BAD_USAGE = 2;
  public static final int INCONCLUSIVE = 3;

  private ExitStatus() {}
}
