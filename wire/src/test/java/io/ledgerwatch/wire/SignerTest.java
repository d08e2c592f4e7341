package io.ledgerwatch.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Random;
import java.util.Set;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class SignerTest {
  private static final int BLOCK = Signer.BLOCK_BYTES;

  private final byte[] frame = new byte[2 * BLOCK + 5];

  @Test
  void everyByteAndTheLengthChangeTheTag() throws Exception {
    Set<String> tags = new HashSet<>(Set.of(tag(frame)));
    for (int at = 0; at < frame.length; at++) {
      byte[] changed = frame.clone();
      changed[at] ^= (byte) (1 << (at % 7 + 1));
      tags.add(tag(changed));
      tags.add(tag(Arrays.copyOf(frame, at)));
    }
    assertThat(tags).hasSize(1 + 2 * frame.length);
  }

  @Test
  void blocksCannotChangePlaces() throws Exception {
    byte[] swapped = frame.clone();
    frame[0] = 1;
    swapped[BLOCK] = 1;
    assertThat(tag(frame)).isNotEqualTo(tag(swapped));
  }

  @Test
  void theTagIsWhatTheDefinitionGivesWhereverTheFrameLies() throws Exception {
    new Random(1).nextBytes(frame);
    Mac mac = mac();
    ByteBuffer key = ByteBuffer.allocate(BLOCK + 32);
    for (int counter = 0; key.hasRemaining(); counter++) {
      key.put(mac.doFinal(new byte[] {(byte) counter}));
    }
    ByteBuffer signed = ByteBuffer.allocate(12 + 6 * 8).putLong(0).putInt(frame.length);
    for (int from = 0; from < frame.length; from += BLOCK) {
      signed.putLong(nh(from, key, 0)).putLong(nh(from, key, 8));
    }
    byte[] expected = mac.doFinal(signed.array());

    ByteBuffer unaligned = ByteBuffer.allocateDirect(3 + frame.length).put(3, frame).position(3);
    assertThat(new Signer(mac()).tag(unaligned)).isEqualTo(expected);
  }

  private long nh(int from, ByteBuffer key, int shift) {
    ByteBuffer words =
        ByteBuffer.wrap(Arrays.copyOf(frame, 3 * BLOCK)).order(ByteOrder.LITTLE_ENDIAN);
    BigInteger sum = BigInteger.ZERO;
    for (int at = 0; at < BLOCK; at += 8) {
      BigInteger product = BigInteger.ONE;
      for (int half : new int[] {at, at + 4}) {
        int word = words.getInt(from + half) + key.getInt(shift + half);
        product = product.multiply(BigInteger.valueOf(Integer.toUnsignedLong(word)));
      }
      sum = sum.add(product);
    }
    return sum.longValue();
  }

  private static String tag(byte[] bytes) throws GeneralSecurityException {
    return HexFormat.of().formatHex(new Signer(mac()).tag(ByteBuffer.wrap(bytes)));
  }

  private static Mac mac() throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec("key".getBytes(UTF_8), mac.getAlgorithm()));
    return mac;
  }
}
