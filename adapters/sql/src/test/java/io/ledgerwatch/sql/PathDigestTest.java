package io.ledgerwatch.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PathDigestTest {
  private static final long KEY = new SplittableRandom(1).nextLong();

  @Test
  void theOrderOfTheRowsDoesNotMatter() {
    assertThat(of("1 5", "2 7", "900000 1").difference(of("900000 1", "2 7", "1 5"), "id"))
        .isEmpty();
  }

  @Test
  void aDifferenceIsPlacedInItsBlockOfIds() {
    assertThat(of("1 5", "300000 1").difference(of("1 5", "300000 2"), "id"))
        .isEqualTo("id + 0 BETWEEN 262144 AND 524287");
    assertThat(of("-4 5").difference(of(), "id")).endsWith(-Long.MAX_VALUE + " AND 262143");
    assertThat(of(Long.MAX_VALUE + " 5").difference(of(), "id")).endsWith(" AND " + Long.MAX_VALUE);
  }

  /** A sum of hashes that were linear would miss money that moved between two rows. */
  @Test
  void noTwoWaysToShareOutOneSumAreAlike() {
    Set<String> seen = new HashSet<>();
    for (int share = 0; share < 2000; share++) {
      assertThat(seen.add(of("1 " + share, "2 " + (2000 - share)).toString())).isTrue();
    }
  }

  private static PathDigest of(String... rows) {
    PathDigest digest = new PathDigest(KEY);
    for (String row : rows) {
      digest.add(row.getBytes(UTF_8));
    }
    return digest;
  }
}
