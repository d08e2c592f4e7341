package io.ledgerwatch.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.ledgerwatch.api.Ingredient;
import io.ledgerwatch.api.IngredientSupport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EtcdIngredientsTest {
  @Test
  void aJobThatFindsHistoryCompactedUpToThePinHasWorked() throws IOException {
    try (FakeEtcd etcd = new FakeEtcd();
        IngredientSupport.Session jobs = new EtcdIngredients().open(etcd.settings(Map.of()))) {
      assertThatThrownBy(() -> jobs.apply(compact("{pinned}")))
          .hasMessageContaining("PERMISSION_DENIED");

      etcd.compaction = Status.OUT_OF_RANGE;

      assertThat(jobs.apply(compact("{pinned}"))).isTrue();
      assertThatThrownBy(() -> jobs.apply(compact("999999999")))
          .hasMessageContaining("OUT_OF_RANGE");
    }
  }

  private static Ingredient compact(String revision) {
    return new Ingredient("ours", Ingredient.Kind.UPKEEP, List.of("Compact revision: " + revision));
  }
}
