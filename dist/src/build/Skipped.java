import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;

/**
 * Lists the tests that a build skipped, by reason. Its arguments are the root of the checkout, and
 * when the build began, such as {@code 1800000000000ms}.
 */
final class Skipped {
  private Skipped() {}

  public static void main(String[] arguments) throws Exception {
    long began = Long.parseLong(arguments[1].replace("ms", ""));
    Map<String, Set<String>> byReason = new TreeMap<>();
    try (Stream<Path> files = Files.walk(Path.of(arguments[0]), 5)) {
      for (File report : files.map(Path::toFile).toList()) {
        if (report.getName().matches("TEST-.*\\.xml") && report.lastModified() >= began) {
          read(report, byReason);
        }
      }
    }
    System.out.println(byReason.isEmpty() ? "No test was skipped." : "Skipped, or known to fail:");
    byReason.forEach(
        (reason, tests) -> System.out.println("- " + reason + ": " + String.join(", ", tests)));
  }

  private static void read(File report, Map<String, Set<String>> byReason) throws Exception {
    NodeList all =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(report)
            .getElementsByTagName("skipped");
    for (int i = 0; i < all.getLength(); i++) {
      Element skipped = (Element) all.item(i);
      String reason =
          (skipped.getAttribute("message") + "\n" + skipped.getTextContent())
              .strip()
              .lines()
              .findFirst()
              .orElse("no reason given")
              .replaceFirst("^(\\S+Exception: )?(Assumption failed: )?", "");
      String test = ((Element) skipped.getParentNode()).getAttribute("classname");
      byReason.computeIfAbsent(reason, any -> new TreeSet<>()).add(test.replaceFirst(".*\\.", ""));
    }
  }
}
