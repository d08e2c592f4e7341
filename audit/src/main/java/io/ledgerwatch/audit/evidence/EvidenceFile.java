package io.ledgerwatch.audit.evidence;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ledgerwatch.api.kit.AtomicFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/** Evidence as one zip file: {@value #EVIDENCE}, and whatever else helps its reader. */
public final class EvidenceFile {
  static final String EVIDENCE = "evidence.json";

  private static final int MAX_UNPACKED_MEGABYTES = 64;

  private EvidenceFile() {}

  /** Writes the file, or replaces it, so that a reader never sees half of it. */
  public static void write(Path zip, String evidenceJson, Map<String, String> extraFiles)
      throws IOException {
    Map<String, String> files = new TreeMap<>(extraFiles);
    files.put(EVIDENCE, evidenceJson);
    Files.createDirectories(zip.toAbsolutePath().resolveSibling(""));
    Path draft = zip.resolveSibling(zip.getFileName() + ".part");
    try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(draft))) {
      for (Map.Entry<String, String> file : files.entrySet()) {
        out.putNextEntry(new ZipEntry(file.getKey()));
        out.write(file.getValue().getBytes(UTF_8));
      }
    }
    AtomicFile.commit(draft, zip, true);
  }

  /** Reads the evidence, once every file in the zip has matched its checksum. */
  static Evidence read(Path zip) throws UnreadableEvidenceException {
    // Opening a pipe can wait for ever, and a zip is read from its end.
    if (Files.exists(zip) && !Files.isRegularFile(zip)) {
      throw new UnreadableEvidenceException("it is a folder, a pipe or a device, and no file");
    }
    String json = null;
    int room = MAX_UNPACKED_MEGABYTES << 20;
    try (ZipFile file = new ZipFile(zip.toFile())) {
      for (ZipEntry entry : Collections.list(file.entries())) {
        byte[] bytes = unpack(file, entry, room);
        room -= bytes.length;
        if (entry.getName().equals(EVIDENCE)) {
          json = new String(bytes, UTF_8);
        }
      }
    } catch (NoSuchFileException e) {
      throw new UnreadableEvidenceException("there is no such file", e);
    } catch (ZipException e) {
      throw new UnreadableEvidenceException("it is damaged, or no zip file: " + e.getMessage(), e);
    } catch (IOException e) {
      throw new UnreadableEvidenceException("it cannot be read: " + e.getMessage(), e);
    }
    if (json == null) {
      throw new UnreadableEvidenceException("it holds no " + EVIDENCE);
    }
    return Evidence.parse(json);
  }

  private static byte[] unpack(ZipFile file, ZipEntry entry, int room)
      throws IOException, UnreadableEvidenceException {
    try (InputStream in = file.getInputStream(entry)) {
      byte[] bytes = in.readNBytes(room + 1);
      if (bytes.length > room) {
        throw new UnreadableEvidenceException(
            "it unpacks to more than " + MAX_UNPACKED_MEGABYTES + " MB");
      }
      CRC32 checksum = new CRC32();
      checksum.update(bytes);
      if (checksum.getValue() != entry.getCrc()) {
        throw new ZipException("a file in it does not match its checksum");
      }
      return bytes;
    }
  }
}
