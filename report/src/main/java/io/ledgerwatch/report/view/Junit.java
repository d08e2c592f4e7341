package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Violation;
import io.ledgerwatch.report.Words;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.stream.Collectors;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/**
 * A report as JUnit XML with one test. A violation is its failure. An inconclusive run is its
 * error, never a skip, which CI servers would show as green.
 */
final class Junit {
  private Junit() {}

  static String of(Report report, Path dir) {
    StringWriter text = new StringWriter();
    try {
      write(XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text), report, dir);
    } catch (XMLStreamException e) {
      throw new IllegalStateException(e);
    }
    return text + "\n";
  }

  private static void write(XMLStreamWriter xml, Report report, Path dir)
      throws XMLStreamException {
    String seconds = String.format(Locale.ROOT, "%.3f", report.progress().elapsedMillis() / 1000.0);
    xml.writeStartDocument("UTF-8", "1.0");
    xml.writeStartElement("testsuite");
    xml.writeAttribute("name", "ledgerwatch");
    xml.writeAttribute("tests", "1");
    xml.writeAttribute("failures", report.verdict() == Verdict.FAIL ? "1" : "0");
    xml.writeAttribute("errors", report.verdict() == Verdict.INCONCLUSIVE ? "1" : "0");
    xml.writeAttribute("skipped", "0");
    xml.writeAttribute("time", seconds);
    xml.writeAttribute(
        "timestamp",
        DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
            LocalDateTime.ofInstant(report.updatedAt(), ZoneOffset.UTC)
                .truncatedTo(ChronoUnit.SECONDS)));
    xml.writeStartElement("testcase");
    xml.writeAttribute("classname", "ledgerwatch");
    xml.writeAttribute("name", "no money is lost, duplicated or corrupted");
    xml.writeAttribute("time", seconds);
    if (report.verdict() != Verdict.PASS) {
      xml.writeStartElement(report.verdict() == Verdict.FAIL ? "failure" : "error");
      xml.writeAttribute("message", Words.printable(Summary.headline(report)));
      xml.writeAttribute("type", Words.name(report.verdict()));
      xml.writeCharacters(
          Words.printable(
              report.violations().stream()
                  .map(Violation::text)
                  .collect(Collectors.joining("\n\n"))));
      xml.writeEndElement();
    }
    xml.writeStartElement("system-out");
    xml.writeCharacters(Words.printable(String.join("\n", Summary.ending(report, dir))));
    xml.writeEndDocument();
    xml.close();
  }
}
