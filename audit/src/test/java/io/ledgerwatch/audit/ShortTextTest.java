package io.ledgerwatch.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShortTextTest {
  @Test
  void theFirstSpaceIsFoundInAnyStretchOfAnyBytes() {
    byte[] nearSpaces = {' ', '!', '0', '9', 0, 0x1F, (byte) 0xA0, (byte) 0xFF};
    Random random = new Random(1);
    byte[] bytes = new byte[27];
    for (int round = 0; round < 5000; round++) {
      for (int i = 0; i < bytes.length; i++) {
        bytes[i] = nearSpaces[random.nextInt(nearSpaces.length)];
      }
      int from = random.nextInt(bytes.length + 1);
      int end = random.nextInt(from, bytes.length + 1);

      assertThat(ShortText.space(bytes, from, end))
          .isEqualTo(
              IntStream.range(from, end).filter(i -> bytes[i] == ' ').findFirst().orElse(end));
    }
  }
}
