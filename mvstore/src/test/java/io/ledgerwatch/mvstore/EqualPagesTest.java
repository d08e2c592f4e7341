package io.ledgerwatch.mvstore;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.wire.In;
import io.ledgerwatch.wire.Out;
import org.junit.jupiter.api.Test;

class EqualPagesTest {
  @Test
  void aPageThatDiffersInOneDigitIsNotTakenForTheLastOne() {
    EqualPages pages = new EqualPages();

    for (String balance : new String[] {"100", "100", "101", "100"}) {
      assertThat(pages.read(page(balance), KeyRange.ALL, 7).after().get(0))
          .asString()
          .isEqualTo(balance);
    }
  }

  private static In page(String balance) {
    EncodedChanges page = new EncodedChanges();
    page.single().add(7, 1, null, balance.getBytes(US_ASCII));
    Out out = new Out();
    page.write(out);
    return out.toIn();
  }
}
