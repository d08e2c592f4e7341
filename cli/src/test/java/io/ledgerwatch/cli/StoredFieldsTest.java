package io.ledgerwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import io.ledgerwatch.audit.Migration;
import io.ledgerwatch.audit.evidence.Evidence;
import io.ledgerwatch.audit.evidence.EvidenceJson;
import io.ledgerwatch.cli.node.Identity;
import io.ledgerwatch.cli.node.Wiring;
import io.ledgerwatch.cli.process.OwingRuns;
import io.ledgerwatch.harness.PartTypes;
import io.ledgerwatch.harness.facts.FactFiles;
import io.ledgerwatch.harness.facts.Part;
import io.ledgerwatch.harness.facts.Saved;
import io.ledgerwatch.hosted.Strike;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.ReportJson;
import io.ledgerwatch.report.view.RunResult;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** No sample run holds every kind of record, so the fields of all that were released are listed. */
class StoredFieldsTest {
  static Stream<Arguments> files() {
    return Stream.of(
        arguments(Evidence.class, EvidenceJson.MIGRATION),
        arguments(Saved.class, FactFiles.MIGRATION),
        arguments(Wiring.class, Wiring.MIGRATION),
        arguments(OwingRuns.Note.class, OwingRuns.MIGRATION),
        arguments(Report.class, ReportJson.MIGRATION),
        arguments(RunResult.class, ReportJson.MIGRATION),
        arguments(Identity.class, Migration.NONE),
        arguments(Strike.class, Migration.NONE));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("files")
  void aRecordKeepsItsFieldsAndTheMigrationHasEachThatItGained(Class<?> file, Migration migration)
      throws IOException {
    Map<String, Class<?>> types = new HashMap<>();
    gather(file, types);
    List<List<String>> released =
        Files.readAllLines(Path.of("src/test/resources/released-fields.txt")).stream()
            .map(line -> List.of(line.split(" ")))
            .filter(words -> types.containsKey(words.get(0)))
            .toList();

    assertThat(released)
        .isNotEmpty()
        .allSatisfy(
            words -> {
              Class<?> type = types.get(words.get(0));
              List<String> first = words.subList(1, words.size());
              assertThat(Stream.of(type.getRecordComponents()).map(RecordComponent::getName))
                  .containsAll(first)
                  .allMatch(field -> first.contains(field) || migration.adds(type, field));
            });
  }

  private static void gather(Type type, Map<String, Class<?>> types) {
    if (type instanceof ParameterizedType generic) {
      gather(generic.getRawType(), types);
      Stream.of(generic.getActualTypeArguments()).forEach(argument -> gather(argument, types));
    } else if (type instanceof Class<?> plain
        && plain.getName().startsWith("io.ledgerwatch")
        && types.put(plain.getName().replaceAll(".*\\.", "").replace('$', '.'), plain) == null) {
      Stream.of(plain.getDeclaredFields())
          .filter(field -> !Modifier.isStatic(field.getModifiers()))
          .forEach(field -> gather(field.getGenericType(), types));
      Stream.ofNullable(
              (plain == Part.class ? PartTypes.Names.class : plain)
                  .getAnnotation(JsonSubTypes.class))
          .flatMap(kinds -> Stream.of(kinds.value()))
          .forEach(kind -> gather(kind.value(), types));
    }
  }
}
