package io.ledgerwatch.api.kit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ledgerwatch.api.Keys;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrefixTest {
  private final MemoryStore memory = new MemoryStore();
  private boolean beating;
  private byte beats;
  private boolean deniesAccounts;

  private final Prefix prefix = forNewRun();

  private Prefix forNewRun() {
    return new Prefix("the prefix", memory) {
      @Override
      public List<NamedRow> page(String from, String to, int limit) {
        if (beating) {
          memory.rows.put(Keys.name(Keys.of(Keys.MARKERS, 0)), new byte[] {beats++});
        }
        return memory.page(0, from, to, limit);
      }

      @Override
      protected void delete(List<String> names) {
        if (deniesAccounts && names.contains(Keys.name(1))) {
          throw new IllegalArgumentException("denied");
        }
        memory.rows.subMap(names.get(0), true, names.get(names.size() - 1), true).clear();
      }
    };
  }

  private void put(String name) {
    memory.rows.put(name, new byte[] {'7'});
  }

  @Test
  void rowsThatOnlyLookLikeOursAreNeverTouched() {
    put(Keys.name(1));
    memory.put("owner");
    assertThatThrownBy(prefix::claim).hasMessageContaining("did not write");
    prefix.remove();
    assertThat(memory.rows).containsOnlyKeys(Keys.name(1), "owner");
  }

  @ParameterizedTest
  @ValueSource(strings = {"9 1 2 5", "9 1 2 0 3", "9 1 2 5 0 2"})
  void everyFormOfReceiptIsRemoved(String receipt) {
    prefix.claim();
    memory.rows.put(Keys.name(Keys.of(Keys.RECEIPTS, 9)), receipt.getBytes(UTF_8));

    prefix.remove();
    assertThat(memory.rows).isEmpty();
  }

  @Test
  void removalLeavesForeignRowsBetweenOurs() {
    prefix.claim();
    List.of(Keys.name(1), Keys.name(1) + "x", Keys.name(2), "notes", "pin/audit")
        .forEach(this::put);
    assertThatThrownBy(prefix::claim).hasMessageContaining(Keys.name(1) + "x");
    prefix.remove();
    assertThat(memory.rows).containsOnlyKeys(Keys.name(1) + "x", "notes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pin/alice", "pin/audit/1", "in-use", "account/0000000007"})
  void aForeignRowAmongTheBookkeepingIsRefusedAndKept(String name) {
    prefix.claim();
    memory.put(name);
    prefix.release();
    assertThatThrownBy(forNewRun()::claim).hasMessageContainingAll("did not write", name);
    forNewRun().remove();
    assertThat(memory.rows).containsOnlyKeys(name);
  }

  @Test
  void anEarlierRunIsClearedUnlessItIsStillGoing() {
    prefix.claim();
    put(Keys.name(1));
    beating = true;
    assertThatThrownBy(prefix::claim).hasMessageContaining("another run");
    assertThat(memory.rows).containsKey(Keys.name(1));
    beating = false;
    prefix.claim();
    assertThat(memory.rows).containsOnlyKeys("in-use", "owner");
  }

  @Test
  void aRunThatWritesNothingKeepsItsRowsUntilItReleasesThePrefix() {
    prefix.claim();
    put(Keys.name(1));
    Prefix second = forNewRun();

    assertThatThrownBy(second::claim).hasMessageContaining("another run holds");
    assertThat(memory.rows).containsKey(Keys.name(1));

    prefix.release();
    assertThat(memory.rows).containsKey(Keys.name(1));
    second.claim();
    assertThat(memory.rows).containsOnlyKeys("in-use", "owner");
  }

  @Test
  void aClaimThatFailsHalfwayDoesNotHoldThePrefix() {
    prefix.claim();
    put(Keys.name(1));
    prefix.release();
    deniesAccounts = true;
    assertThatThrownBy(forNewRun()::claim).hasMessage("denied");
    assertThat(memory.rows).containsOnlyKeys(Keys.name(1), "owner");
  }

  @Test
  void aRemovalThatIsRefusedStillFreesThePrefix() {
    prefix.claim();
    put(Keys.name(1));
    deniesAccounts = true;
    assertThatThrownBy(forNewRun()::remove).hasMessage("denied");
    assertThat(memory.rows).containsOnlyKeys(Keys.name(1), "owner");
  }

  @Test
  void whatARunWroteAfterTheStoreLostEverythingCanBeRemoved() {
    prefix.claim();
    memory.rows.clear();
    List.of(Keys.name(Keys.of(Keys.MARKERS, 0)), "pin/audit").forEach(this::put);
    prefix.release();
    assertThat(memory.rows).doesNotContainKey("pin/audit");
    forNewRun().remove();
    assertThat(memory.rows).isEmpty();
  }

  @Test
  void removalFreesThePrefixOfARunThatWasKilled() {
    prefix.claim();
    put(Keys.name(1));

    forNewRun().remove();

    assertThat(memory.rows).isEmpty();
  }
}
