package io.ledgerwatch.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CutsTest {
  @Test
  void aCutDropsBothWaysButNotWithinItOrToALauncher(@TempDir Path dir) throws IOException {
    RunFolder folder = new RunFolder(dir);
    Files.createDirectories(folder.state());
    RunFolder.replace(folder.cuts(), Cut.format(List.of(Cut.around(List.of("a", "b")))));
    Set<String> nodes = Set.of("a", "b", "c", "d");
    Cuts inside = new Cuts(folder, "a", nodes);
    Cuts outside = new Cuts(folder, "c", nodes);

    assertThat(List.of("b", "c", "launcher"))
        .filteredOn(inside::allows)
        .containsOnly("b", "launcher");
    assertThat(List.of("a", "d")).filteredOn(outside::allows).containsOnly("d");

    RunFolder.replace(folder.cuts(), Cut.format(List.of()));
    inside.refresh();
    assertThat(inside.allows("c")).isTrue();
  }
}
