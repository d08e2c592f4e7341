package io.ledgerwatch.report.view;

import io.ledgerwatch.audit.Verdict;
import io.ledgerwatch.report.Report;
import io.ledgerwatch.report.Violation;
import io.ledgerwatch.report.Words;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/**
 * JUnit XML. What is inconclusive is an error, never a skip, which CI servers would show as green.
 */
public final class Junit {
  /**
   * One test.
   *
   * @param type of its failure or error, as are {@code message} and {@code text}
   */
  public record Case(
      String name,
      long millis,
      Verdict verdict,
      String type,
      String message,
      String text,
      String output) {}

  private Junit() {}

  /** A test for the verdict, and at the end one for each objective. */
  static String of(Report report, Path dir) {
    Case money =
        new Case(
            "no money is lost, duplicated or corrupted",
            report.progress().elapsedMillis(),
            report.verdict(),
            Words.name(report.verdict()),
            Summary.headline(report),
            report.violations().stream().map(Violation::text).collect(Collectors.joining("\n\n")),
            String.join("\n", Summary.ending(report, dir)));
    Stream<Case> objectives =
        report.objectives().stream()
            .filter(any -> report.ended())
            .map(
                one ->
                    new Case(
                        "objective " + one.name(),
                        0,
                        one.met() ? Verdict.PASS : Verdict.FAIL,
                        "objective",
                        one.text(),
                        one.text(),
                        one.text()));
    return suite(report.updatedAt(), Stream.concat(Stream.of(money), objectives).toList());
  }

  public static String suite(Instant at, List<Case> cases) {
    StringWriter text = new StringWriter();
    try {
      XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
      xml.writeStartDocument("UTF-8", "1.0");
      xml.writeStartElement("testsuite");
      xml.writeAttribute("name", "ledgerwatch");
      xml.writeAttribute("tests", Integer.toString(cases.size()));
      xml.writeAttribute("failures", count(cases, Verdict.FAIL));
      xml.writeAttribute("errors", count(cases, Verdict.INCONCLUSIVE));
      xml.writeAttribute("skipped", "0");
      xml.writeAttribute("time", seconds(cases.stream().mapToLong(Case::millis).sum()));
      xml.writeAttribute(
          "timestamp",
          DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
              LocalDateTime.ofInstant(at, ZoneOffset.UTC).truncatedTo(ChronoUnit.SECONDS)));
      for (Case one : cases) {
        write(xml, one);
      }
      xml.writeEndDocument();
      xml.close();
    } catch (XMLStreamException e) {
      throw new IllegalStateException(e);
    }
    return text + "\n";
  }

  private static void write(XMLStreamWriter xml, Case one) throws XMLStreamException {
    xml.writeStartElement("testcase");
    xml.writeAttribute("classname", "ledgerwatch");
    xml.writeAttribute("name", Words.printable(one.name));
    xml.writeAttribute("time", seconds(one.millis));
    if (one.verdict != Verdict.PASS) {
      xml.writeStartElement(one.verdict == Verdict.FAIL ? "failure" : "error");
      xml.writeAttribute("message", Words.printable(one.message));
      xml.writeAttribute("type", one.type);
      xml.writeCharacters(Words.printable(one.text));
      xml.writeEndElement();
    }
    xml.writeStartElement("system-out");
    xml.writeCharacters(Words.printable(one.output));
    xml.writeEndElement();
    xml.writeEndElement();
  }

  private static String count(List<Case> cases, Verdict verdict) {
    return Long.toString(cases.stream().filter(one -> one.verdict == verdict).count());
  }

  private static String seconds(long millis) {
    return String.format(Locale.ROOT, "%.3f", millis / 1000.0);
  }
}
