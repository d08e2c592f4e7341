package io.ledgerwatch.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OccupantMountsTest {
  private static final String ROOT = "22 1 254:0 / / rw - ext4 /dev/sda rw\n";

  @Test
  void aMountThatComesOrGoesBetweenTwoReadsHidesNoProcess() {
    String more = ROOT + "61 22 7:0 / /mnt rw - ext4 /dev/loop0 rw\n";
    assertThat(Occupants.shareAMount(ROOT, more)).isTrue();
    assertThat(Occupants.shareAMount(more, ROOT)).isTrue();
  }

  @Test
  void aContainerOnTheSameDiskIsApartAndSoIsAProcessThatHasEnded() {
    assertThat(Occupants.shareAMount(ROOT, ROOT.replace("22 1", "90 89"))).isFalse();
    assertThat(Occupants.shareAMount(ROOT, "")).isFalse();
  }
}
