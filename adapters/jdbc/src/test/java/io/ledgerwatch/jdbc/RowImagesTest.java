package io.ledgerwatch.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowImagesTest {
  @Test
  void anyBytesAndAbsentRowsSurviveTheJournalsOneLine() {
    byte[] awkward = "a,b;c\n~ %+é\0".getBytes(UTF_8);
    List<RowImages> rows =
        List.of(
            new RowImages(1, null, awkward),
            new RowImages(2, new byte[0], null),
            new RowImages(3, bytes("1 2"), bytes("1+2")));
    String line = RowImages.encode(rows);
    assertThat(line).matches("\\p{Graph}+");
    assertThat(decode(line)).usingRecursiveComparison().isEqualTo(rows);
    assertThat(decode(RowImages.encode(List.of()))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "100, 90, 90, 100",
    "100, 90, 95, 105",
    "100, 0, , ",
    "100, 90, junk, junk",
    ", 5, 5, ",
    ", 5, 6, 6",
    "5, , , 5"
  })
  void undoingAChangeNeverMendsAWrongRow(String before, String after, String now, String undone) {
    assertThat(new RowImages(1, bytes(before), bytes(after)).undo(bytes(now)))
        .isEqualTo(bytes(undone));
  }

  @ParameterizedTest
  @CsvSource({
    "100>90 90>89, 100>89",
    "90>89 100>90, 100>89",
    "100> >90, 100>90",
    "100>90 90>100, 100>100",
    "100>90 95>85, 100>85"
  })
  void aRowsChangesComeToOneInWhicheverOrderNestedTriggersListThem(String changes, String net) {
    assertThat(RowImages.net(Stream.of(changes.split(" ")).map(RowImagesTest::change).toList()))
        .usingRecursiveComparison()
        .isEqualTo(List.of(change(net)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1,2", "1,2,3,4", "1,2;3,4,5", "1,2,3;", "x,2,3"})
  void aDamagedLineIsRefusedEvenIfNoneOfItsRowsIsWanted(String line) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RowImages.decode(line, key -> false, row -> {}));
  }

  private static List<RowImages> decode(String line) {
    List<RowImages> rows = new ArrayList<>();
    RowImages.decode(line, key -> true, rows::add);
    return rows;
  }

  private static RowImages change(String text) {
    String[] ends = text.split(">", -1);
    return new RowImages(
        1, bytes(ends[0].isEmpty() ? null : ends[0]), bytes(ends[1].isEmpty() ? null : ends[1]));
  }

  private static byte[] bytes(String text) {
    return text == null ? null : text.getBytes(UTF_8);
  }
}
