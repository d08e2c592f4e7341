package io.ledgerwatch.audit.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.audit.judge.Setting;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class RingSizeTest {
  @Test
  void evidenceKeepsTheSizeOfTheRingAndOpensWithoutIt() throws Exception {
    Evidence old;
    try (InputStream in = getClass().getResourceAsStream("torn-on-primary.json")) {
      old = Evidence.parse(new String(in.readAllBytes(), StandardCharsets.UTF_8));
    }
    Setting setting =
        new Setting(
            old.setting().bank(), old.setting().copies(), false, true, List.of(), 64, List.of());
    String json =
        new Evidence(Evidence.FORMAT, old.reported(), setting, old.coverage(), old.filings())
            .toJson();

    assertThat(Evidence.parse(json).setting()).isEqualTo(setting);
    String without = json.replaceFirst(",\\s*\"slots\" : 64", "");
    assertThat(Evidence.parse(without).setting().slots()).isZero();
  }
}
