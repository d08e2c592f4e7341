package io.ledgerwatch.harness.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.Tenth;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TenthsTest {
  private final Tenths tenths = new Tenths();

  @Test
  void lateWordGoesToTheTenthInWhichItsTransferWasSent() {
    tenths.sent(1234, 15);
    tenths.answered(1234, 10, 100);
    tenths.answered(1299, 5, 200);
    tenths.committed(1234, 7);
    assertThat(tenths.take()).isEqualTo("1200 15 7 100:10 200:5 ;\n");
    tenths.committed(1299, 1);
    assertThat(tenths.take()).isEqualTo("1200 0 1 ;\n");
  }

  @Test
  void theLivesOfNodesAddUpWithoutWhatACrashTore(@TempDir Path dir) {
    TenthsFile file = new TenthsFile(dir.resolve("tenths"));
    assertThat(file.read()).isEmpty();
    tenths.answered(0, 9800, 100);
    tenths.answered(100, 185, 200);
    file.append(tenths.take() + "200 9000 9000 99999999:90");
    tenths.answered(5000, 1, 50);
    tenths.answered(5100, 14, 250);
    tenths.answered(5200, 1, 5_000_000);
    file.append(tenths.take());

    assertThat(file.read())
        .containsExactly(
            new Tenth(0, 0, 0, Map.of(100L, 9800L)),
            new Tenth(100, 0, 0, Map.of(200L, 185L)),
            new Tenth(5100, 0, 0, Map.of(250L, 14L)),
            new Tenth(5200, 0, 0, Map.of(5_013_503L, 1L)));
  }
}
