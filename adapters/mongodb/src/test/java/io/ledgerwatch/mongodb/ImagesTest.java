package io.ledgerwatch.mongodb;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Changes;
import io.ledgerwatch.api.Keys;
import io.ledgerwatch.api.kit.Feed;
import io.ledgerwatch.api.kit.Member;
import io.ledgerwatch.api.kit.NamedRow;
import io.ledgerwatch.api.kit.Pool;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImagesTest {
  private record Versions(List<Map<String, String>> rows) implements Member {
    @Override
    public long newest() {
      return rows.size() - 1L;
    }

    @Override
    public List<NamedRow> get(long version, List<String> names) {
      return page(version, "", null, 0).stream().filter(row -> names.contains(row.name())).toList();
    }

    @Override
    public List<NamedRow> page(long version, String from, String to, int limit) {
      return new TreeMap<>(rows.get((int) version))
          .entrySet().stream()
              .map(row -> new NamedRow(row.getKey(), row.getValue().getBytes(US_ASCII)))
              .toList();
    }

    @Override
    public Feed feed(long after, Feed.Purpose purpose) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void aCollectionThatIsPutInAnothersPlaceWritesTheRowsThatDiffer() {
    Member member =
        new Versions(
            List.of(Map.of("a", "1", "b", "2", "c", "3"), Map.of("a", "1", "b", "9", "d", "4")));
    assertThat(Images.differences(member, 1))
        .map(one -> one.name() + (one.after() == null ? "-" : new String(one.after(), US_ASCII)))
        .containsExactly("b9", "d4", "c-");
  }

  @Test
  void aRowThatIsDeletedAndInsertedAsItWasHasNotChanged() {
    Member member = new Versions(List.of(Map.of(Keys.name(1), "5", Keys.name(2), "5")));
    List<Images.Write> writes = List.of(reinserted(1, "5"), reinserted(2, "6"));
    Changes changes = new Changes(2);
    try (Pool reads = new Pool("images", 1, Duration.ofMinutes(1))) {
      Images.add(member, reads, List.of(new Images.Commit(1, writes)), true, changes);
    }
    assertThat(changes.keys().toArray()).containsExactly(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norHasABalanceThatIsGivenAnotherType(boolean withBefore) {
    Member member =
        new Versions(
            List.of(
                Map.of(Keys.name(1), "5"), Map.of(Keys.name(1), "5"), Map.of(Keys.name(1), "6")));
    List<Images.Write> edit = List.of(new Images.Write(Keys.name(1), null, true));
    Changes changes = new Changes(2);

    try (Pool reads = new Pool("images", 1, Duration.ofMinutes(1))) {
      Images.add(
          member,
          reads,
          List.of(new Images.Commit(1, edit), new Images.Commit(2, edit)),
          withBefore,
          changes);
    }

    assertThat(changes.versions().toArray()).containsExactly(2);
  }

  private static Images.Write reinserted(long key, String value) {
    return new Images.Write(Keys.name(key), null, false)
        .then(new Images.Write(Keys.name(key), value.getBytes(US_ASCII), false));
  }
}
