package io.ledgerwatch.audit.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Commits;
import io.ledgerwatch.api.ForwardingStore;
import io.ledgerwatch.api.KeyRange;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.LatestRows;
import io.ledgerwatch.api.RowHistory;
import io.ledgerwatch.api.Rows;
import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.Transactions;
import io.ledgerwatch.api.Values;
import io.ledgerwatch.audit.judge.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HoldRowsTest {
  /** The accounts 0 and 1, and the holds 2 to 9. */
  private static final Bank BANK =
      new Bank(1, 2, 200, 0, 5, Terms.PLAIN.with(new Mix(2, 1, 0.5, false)));

  private static final long SLOT = Keys.of(Keys.RECEIPTS, 0);

  private final List<Rows> stored = new ArrayList<>();
  private final Changes history = new Changes(4);
  private final List<Transactions> sent = new ArrayList<>();
  private final Store store = HoldRows.over(new Raw(), BANK);

  private static byte[] bytes(String text) {
    return text == null ? null : text.getBytes(US_ASCII);
  }

  private static List<String> texts(Values column) {
    return IntStream.range(0, column.size()).mapToObj(i -> Text.of(column, i)).toList();
  }

  private void page(long... keysAndBalances) {
    Rows page = new Rows(7, 4);
    for (int i = 0; i < keysAndBalances.length; i += 2) {
      page.add(keysAndBalances[i], bytes("" + keysAndBalances[i + 1]));
    }
    stored.add(page);
  }

  private String scan(long from, long to) {
    StringJoiner rows = new StringJoiner(" ");
    store
        .scan(
            "primary",
            7,
            new KeyRange(from, to),
            page -> {
              assertThat(page.version()).isEqualTo(7);
              IntStream.range(0, page.size())
                  .forEach(i -> rows.add(page.keys().get(i) + "=" + Text.of(page.values(), i)));
            })
        .join();
    return rows.toString();
  }

  @Test
  void aScanShowsEachAbsentHoldAsZeroInItsPlaceButNoAbsentAccount() {
    page(0, 95);
    page(3, 5, 4, 2);
    page(8, 1, 12, 0);

    assertThat(scan(0, 100)).isEqualTo("0=95 2=0 3=5 4=2 5=0 6=0 7=0 8=1 9=0 12=0");
  }

  @Test
  void aScanOfAPartShowsOnlyItsOwnHolds() {
    assertThat(scan(0, 2)).isEmpty();
    assertThat(scan(4, 7)).isEqualTo("4=0 5=0 6=0");
  }

  @Test
  void aHoldsRowThatReallyHasZeroIsNoBalance() {
    page(1, 0, 2, 0);

    assertThat(scan(1, 3)).isEqualTo("1=0 2=" + HoldRows.LEFT_EMPTY);
  }

  @Test
  void historyShowsAnInsertAndADeleteOfAHoldAsChangesOfItsBalance() {
    history.add(1, SLOT, null, bytes("0 0 2 5"));
    history.add(1, 2, null, bytes("5"));
    history.add(2, 2, bytes("5"), null);
    history.add(3, 1, bytes("5"), null);
    List<Changes> pages = new ArrayList<>();

    store.history().orElseThrow().changes("primary", KeyRange.ALL, 0, 3, pages::add).join();

    assertThat(texts(pages.get(0).before())).containsExactly(null, "0", "5", "5");
    assertThat(texts(pages.get(0).after())).containsExactly("0 0 2 5", "5", "0", null);
    assertThat(texts(history.before())).containsExactly(null, null, "5", "5");
  }

  @Test
  void theStoreIsSentAnInsertADeleteAndAReadOfAnAbsentRow() {
    LatestRows read = new LatestRows(4);
    Stream.of("5", "0", "5", "0").forEach(value -> read.add(bytes(value), 0, 0));
    Transactions batch = new Transactions(4);
    batch.write(0, read, 0, bytes("0"), 1);
    batch.write(2, read, 1, bytes("5"), 1);
    batch.write(4, read, 2, bytes("0"), 1);
    batch.read(3, read, 3);
    batch.end();

    store.commit(batch).join();

    assertThat(texts(sent.get(0).expected())).containsExactly("5", null, "5", null);
    assertThat(texts(sent.get(0).values())).containsExactly("0", "5", null, null);
    assertThat(IntStream.range(0, 4).filter(sent.get(0)::isRead)).containsExactly(3);
  }

  private final class Raw extends ForwardingStore {
    Raw() {
      super(null);
    }

    @Override
    public CompletableFuture<Void> scan(
        String copy, long version, KeyRange range, Consumer<Rows> pages) {
      stored.forEach(pages);
      return completedFuture(null);
    }

    @Override
    public CompletableFuture<Commits> commit(Transactions batch) {
      sent.add(batch);
      return completedFuture(new Commits(batch.size()));
    }

    @Override
    public Optional<RowHistory> history() {
      return Optional.of(
          (copy, range, after, through, pages) -> {
            pages.accept(history);
            return completedFuture(null);
          });
    }
  }
}
