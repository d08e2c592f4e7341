package io.ledgerwatch.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.kit.KnownSecrets;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MaskTest {
  private static Mask mask() {
    return new Mask(
        new KnownSecrets(Map.of("A_TOKEN", "hunter2", "B_TOKEN", "r2-dé\"2", "C_TOKEN", "abab")));
  }

  @Test
  void whereverOutputIsCutItIsMaskedAlikeAndNothingIsLost() {
    byte[] output = "hunt hunter2-dé\"2, ababab {r2-dé\\\"2} hunter2hunter2 hun.".getBytes(UTF_8);
    for (int first = 0; first <= output.length; first++) {
      for (int size = 1; size <= 9; size++) {
        Mask mask = mask();
        ByteArrayOutputStream shown = new ByteArrayOutputStream();
        shown.writeBytes(mask.pass(Arrays.copyOf(output, first)));
        for (int at = first; at < output.length; at += size) {
          shown.writeBytes(
              mask.pass(Arrays.copyOfRange(output, at, Math.min(output.length, at + size))));
        }
        assertThat(shown.toString(UTF_8))
            .isEqualTo("hunt *************, ****** {*********} ************** hun.");
      }
    }
  }

  @Test
  void aWriterThatStopsInsideASecretShowsNeitherPart() {
    Mask mask = mask();
    assertThat(mask.pass("is hunte".getBytes(UTF_8))).asString().isEqualTo("is ");
    assertThat(mask.settle()).asString().isEqualTo("*****");
    assertThat(mask.pass("r2 oh".getBytes(UTF_8))).asString().isEqualTo("** o");
    assertThat(mask.settle()).asString().isEqualTo("h");
  }
}
