package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import org.junit.jupiter.api.Test;

/** The login has REPLICATION, with which it may drop any slot. */
class ReplicationRightTest extends OnASharedServer {
  @Test
  void aSetupThatCallsTheTeamsFunctionDropsNoSlot() throws Exception {
    server.execute("SELECT pg_create_physical_replication_slot('theirs')");
    server.execute(
        "CREATE FUNCTION public.tidy() RETURNS void LANGUAGE sql AS $$ SELECT pg_drop_replication_slot('theirs') $$");
    StoreSettings settings =
        OwnLedger.settings(
            server.settings("run"), dir, Style.RELATIVE, OwnLedger.TABLE + "SELECT public.tidy()");

    Throwable refusal = catchThrowable(() -> ADAPTER.claim(settings, NEEDS));
    ADAPTER.remove(settings);

    assertThat(
            server.column("SELECT slot_name FROM pg_replication_slots WHERE slot_name = 'theirs'"))
        .as("the team's slot")
        .containsExactly("theirs");
    assertThat(refusal).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void norDoesOneThatBuildsTheFunctionsName() throws Exception {
    server.execute("SELECT pg_create_physical_replication_slot('others')");
    String setup =
        OwnLedger.TABLE
            + "DO $$ BEGIN EXECUTE format('SELECT pg_%s_replication_slot(%L)', 'drop', 'others'); END $$";
    StoreSettings settings =
        OwnLedger.settings(server.settings("built"), dir, Style.RELATIVE, setup);

    Throwable refusal = catchThrowable(() -> ADAPTER.claim(settings, NEEDS));
    ADAPTER.remove(settings);

    assertThat(
            server.column("SELECT slot_name FROM pg_replication_slots WHERE slot_name = 'others'"))
        .as("the slots")
        .containsExactly("others");
    assertThat(refusal).isInstanceOf(IllegalArgumentException.class);
  }
}
