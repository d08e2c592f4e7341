package io.ledgerwatch.postgresql;

import static io.ledgerwatch.postgresql.TestCluster.ADAPTER;
import static io.ledgerwatch.postgresql.TestCluster.NEEDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.api.Style;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX ON account (id) WHERE id < public.bound()",
        "CREATE INDEX ON account (id) WHERE id OPERATOR(public.<<<) 5",
        "ALTER TABLE account ADD CHECK (id < public.bound())",
        "ALTER TABLE account ADD rank public.bounded",
        "CREATE POLICY few ON account USING (id < public.bound())",
        "DROP TABLE account; CREATE TABLE account (id int PRIMARY KEY, balance int) PARTITION BY RANGE (id);"
            + " CREATE TABLE part PARTITION OF account DEFAULT; CREATE INDEX ON part ((id + public.bound()))"
      })
  void aSetupsTableThatCallsAnotherRolesFunctionIsRefused(String more) throws Exception {
    makeFunctions();
    StoreSettings settings =
        OwnLedger.settings(server.settings("calls"), dir, Style.RELATIVE, OwnLedger.TABLE + more);
    try {
      assertThatThrownBy(() -> ADAPTER.claim(settings, NEEDS))
          .hasMessageFindingMatch("calls the function public.(bound|below).*login's rights");

      server.execute(
          "ALTER FUNCTION bound SECURITY DEFINER; ALTER FUNCTION below SECURITY DEFINER");
      ADAPTER.claim(settings, NEEDS);
    } finally {
      ADAPTER.remove(settings);
    }
  }

  @Test
  void soIsATableThatWasThereBeforeTheRunOnAMemberOrAFollower() throws Exception {
    makeFunctions();
    StoreSettings settings = server.settings("earlier");
    ADAPTER.claim(settings, NEEDS);
    ADAPTER.release(settings);
    server.execute("CREATE INDEX ON earlier.marker (id) WHERE id < bound()");
    StoreSettings follower =
        new StoreSettings(settings.endpoints().subList(0, 1), "earlier", false, settings.options());

    assertThatThrownBy(() -> ADAPTER.claim(settings, NEEDS))
        .hasMessageContaining("earlier.marker_id_idx calls the function public.bound()");
    assertThatThrownBy(() -> ADAPTER.examineFollower(follower, NEEDS))
        .hasMessageContaining("calls the function public.bound()");
  }

  private static void makeFunctions() throws SQLException {
    server.execute(
        """
        DROP FUNCTION IF EXISTS bound, below CASCADE; DROP DOMAIN IF EXISTS bounded CASCADE;
        CREATE FUNCTION bound() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1000; END';
        CREATE FUNCTION below(int, int) RETURNS boolean IMMUTABLE RETURN $1 < $2;
        CREATE OPERATOR <<< (FUNCTION = below, LEFTARG = int, RIGHTARG = int);
        CREATE DOMAIN bounded AS int CHECK (VALUE < bound())""");
  }
}
