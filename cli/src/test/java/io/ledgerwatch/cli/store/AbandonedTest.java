package io.ledgerwatch.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.ledgerwatch.api.Store;
import io.ledgerwatch.api.StoreAdapter;
import io.ledgerwatch.api.StoreSettings;
import io.ledgerwatch.cli.Program;
import io.ledgerwatch.cli.node.RunFolder;
import io.ledgerwatch.cli.process.Jvm;
import io.ledgerwatch.cli.process.OwingRuns;
import io.ledgerwatch.wire.Json;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store's slot is a file. One of the plan's jars is gone. */
class AbandonedTest {
  @TempDir Path dir;
  private RunFolder folder;
  private Path slot;
  private String plan;

  @BeforeEach
  void claim() throws IOException {
    folder = new RunFolder(dir.resolve("run"));
    slot = Files.createFile(dir.resolve("slot"));
    plan =
        "store = {kind = 'slotted', endpoints = ['a'], options.slot = '%s', jars = ['%s', '%s']}"
            .formatted(slot, dir.resolve("gone.jar"), jar(dir, Slotted.class));
  }

  @Test
  void aMissingJarKeepsNoOtherAdapterFromItsWork() throws Exception {
    Files.createDirectories(folder.state());
    Files.writeString(folder.plan(), plan);
    abandon();
    assertThat(slot).doesNotExist();
  }

  @Test
  void norDoesADeletedFolder() throws Exception {
    String root = folder.root().toString();
    Files.writeString(
        Files.createDirectories(dir.resolve("user-state/ledgerwatch/owing")).resolve("run.note"),
        Json.MAPPER.writeValueAsString(
            new OwingRuns.Note(
                root, "p", List.of("a"), false, 0, "0", "1", plan, true, List.of())));
    abandon();
    assertThat(slot).doesNotExist();
  }

  private void abandon() throws Exception {
    List<String> command = Jvm.command(Abandoned.class.getName(), List.of());
    command.add(folder.root().toString());
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(Program.ownState(dir));
    assertThat(builder.start().inputReader().lines()).isEmpty();
  }

  static Path jar(Path dir, Class<? extends StoreAdapter> adapter) throws IOException {
    Path jar = dir.resolve("adapter.jar");
    String entry = adapter.getName().replace('.', '/') + ".class";
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(jar));
        InputStream code = adapter.getResourceAsStream("/" + entry)) {
      zip.putNextEntry(new ZipEntry(entry));
      code.transferTo(zip);
      zip.putNextEntry(new ZipEntry("META-INF/services/" + StoreAdapter.class.getName()));
      zip.write(adapter.getName().getBytes(StandardCharsets.UTF_8));
    }
    return jar;
  }

  public static final class Slotted implements StoreAdapter {
    @Override
    public String name() {
      return "slotted";
    }

    @Override
    public void abandon(StoreSettings settings) {
      new File(settings.options().get("slot")).delete();
    }

    @Override
    public Store open(StoreSettings settings) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<String> claim(StoreSettings settings, Needs needs) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void remove(StoreSettings settings) {
      throw new UnsupportedOperationException();
    }
  }
}
