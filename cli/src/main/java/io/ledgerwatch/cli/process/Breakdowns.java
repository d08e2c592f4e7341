package io.ledgerwatch.cli.process;

import io.ledgerwatch.api.kit.HaltNote;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The failures of a member that its first process outlives, and that are mended unasked: a halt
 * that its operator has noted, and a crash of a server which its parent starts again. Only the log
 * tells of such a crash. One thread uses it.
 */
final class Breakdowns {
  /** ILL, ABRT, BUS, FPE and SEGV, which no fault sends. */
  private static final String SIGNAL = " signal (4|6|7|8|11)\\b";

  private static final Pattern ALARM = Pattern.compile("PANIC: |got" + SIGNAL);
  private static final Pattern POSTMASTER_SAW = Pattern.compile("was terminated by" + SIGNAL);

  /** Galera also ends a sound node that cannot join, but without an alarm. */
  private static final String GALERA_RESTARTS = "ledgerwatch: the server gave up";

  /** PostgreSQL's alarm at a folder whose rewind or clone a fault has cut short. */
  private static final Pattern HALF_COPIED =
      Pattern.compile("could not locate .*checkpoint record");

  private final Path log;
  private final HaltNote note;
  private Optional<String> noted = Optional.empty();
  private long offset;
  private String alarm = "";

  Breakdowns(Path log, HaltNote note) {
    this.log = log;
    this.note = note;
  }

  /** A clause for each since the last call. */
  List<String> news() {
    List<String> news = new ArrayList<>();
    Optional<String> before = noted;
    noted = note.read();
    noted.filter(any -> !noted.equals(before)).ifPresent(news::add);
    for (String line : newLines()) {
      boolean restarts = line.startsWith(GALERA_RESTARTS);
      if (POSTMASTER_SAW.matcher(line).find() || (restarts && !alarm.isEmpty())) {
        if (!HALF_COPIED.matcher(alarm).find()) {
          news.add("its server crashed: " + (alarm + " " + line).strip());
        }
        alarm = "";
      } else if (ALARM.matcher(line).find()) {
        alarm = line;
      }
    }
    return news;
  }

  /** A log that has grown too long starts again, and its beginning is then in another file. */
  private List<String> newLines() {
    List<String> lines = new ArrayList<>();
    if (log.toFile().length() < offset) {
      lines.addAll(linesOf(Path.of(log + ".old")));
      offset = 0;
    }
    lines.addAll(linesOf(log));
    return lines;
  }

  /** The whole lines after the offset, which is moved past them. */
  private List<String> linesOf(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      offset = in.skip(offset);
      String text = new String(in.readAllBytes(), StandardCharsets.ISO_8859_1);
      int end = text.lastIndexOf('\n') + 1;
      offset += end;
      return text.substring(0, end).lines().toList();
    } catch (NoSuchFileException notStarted) {
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
