package io.ledgerwatch.report.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ledgerwatch.audit.Outcome;
import io.ledgerwatch.audit.Transfer;
import io.ledgerwatch.report.AppliedFault;
import io.ledgerwatch.report.FakeRun;
import io.ledgerwatch.report.LostPayments;
import java.awt.image.BufferedImage;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import javax.imageio.ImageIO;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens a report from disk in headless Chromium. CI must have one; elsewhere it is optional. */
class BrowserTest {
  private static final int RED = 0xb42318;
  private static final int FIRST_SERIES = 0x2374c6;
  private static final int FAULT_SHADE_ON_WHITE = 0xfcefcf;

  @TempDir Path dir;

  @Test
  void showsTheVerdictFirstAndDrawsTheCharts() throws Exception {
    FakeRun run = new FakeRun(new ReportFiles(dir));
    run.reporter.fault(new AppliedFault(1, "kill", List.of("log-2"), 5000, 15_000L, ""));
    for (int second = 0; second < 20; second++) {
      run.second(1000);
    }
    run.drift = -4;
    run.findings = List.of(FakeRun.finding("a", 1234567L, "<img src=x> was dropped.", "100"));
    run.reporter.evidence("a", "evidence/violation-1.zip", List.of());
    run.second(1000).reporter.finish(List.of());

    Document shown = open("report.html");
    assertThat(shown.select("h1").text())
        .startsWith("FAIL <img src=x> was dropped. The first bad commit is 1234567, made");
    assertThat(shown.select(".violation").text())
        .contains("ledgerwatch replay evidence/violation-1.zip", "kill log-2", "Split the window");
    assertThat(shown.select("[src], link, script")).isEmpty();
    assertThat(shown.select("[href]:not([href^=#])").eachAttr("href"))
        .containsExactly("./evidence/violation-1.zip");
    BufferedImage screen = ImageIO.read(dir.resolve("screen.png").toFile());
    assertThat(pixels(screen.getSubimage(0, 0, screen.getWidth(), 150), RED)).isGreaterThan(1000);
    assertThat(pixels(screen, FIRST_SERIES)).isGreaterThan(500);
    assertThat(pixels(screen, FAULT_SHADE_ON_WHITE)).isGreaterThan(50_000);
  }

  @Test
  void aCampaignThatRunsSaysWhatItHasLostSoFarAndRefreshes() throws Exception {
    Files.writeString(dir.resolve("index.html"), CampaignPageTest.underWay().html());
    Document shown = open("index.html");
    assertThat(shown.select("header").text())
        .contains("FAIL 1 of 200 seeds are done", "the store lost 189 payments", "seed-2 opening");
    assertThat(shown.select("meta[http-equiv=refresh]")).hasSize(1);
    assertThat(shown.select("[src], link, script")).isEmpty();
    BufferedImage screen = ImageIO.read(dir.resolve("screen.png").toFile());
    assertThat(pixels(screen.getSubimage(0, 0, screen.getWidth(), 150), RED)).isGreaterThan(1000);
  }

  @Test
  void aLossListsItsPaymentsAndSaysIfTheyAreOnlyAPart() throws Exception {
    FakeRun run = new FakeRun(new ReportFiles(dir));
    run.findings = List.of(FakeRun.loss("a", 3));
    Transfer lost = new Transfer(1, 5012, 3, 99, 4, Outcome.COMMITTED, 0, false);
    run.reporter.lostPayments(
        LostPayments.write(
            dir,
            List.of(LostPayments.Payment.of(lost, FakeRun.START, FakeRun.START, "member-1")),
            "The audit counted 3."));
    run.second(1000).reporter.finish(List.of());
    Document shown = open("report.html");
    assertThat(shown.select("#lost").text())
        .contains(
            "lists 1, which may be only a part of the loss. The audit counted 3.",
            "w0-1-5012 account 3: -4 | account 99: +4 4 2027-01-05T02:00:07.000Z member-1");
    assertThat(dir.resolve(shown.select("#lost a").attr("href"))).content().contains("w0-1-5012");
  }

  private Document open(String page) throws Exception {
    Optional<Path> chromium =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
            .map(folder -> Path.of(folder, "chromium"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(chromium.isPresent() || System.getenv("CI") != null, "no chromium on PATH");
    List<String> command =
        new ArrayList<>(
            List.of(
                chromium.orElseThrow().toString(),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + dir.resolve("profile"),
                "--window-size=1200,2000",
                "--screenshot=" + dir.resolve("screen.png"),
                "--dump-dom",
                dir.resolve(page).toUri().toString()));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox"); // Chromium will not start as root without it.
    }
    Process browser =
        new ProcessBuilder(command)
            .redirectOutput(dir.resolve("dom.html").toFile())
            .redirectError(dir.resolve("errors.txt").toFile())
            .start();
    try {
      assertThat(browser.waitFor(120, TimeUnit.SECONDS)).isTrue();
      assertThat(browser.exitValue()).as(Files.readString(dir.resolve("errors.txt"))).isZero();
    } finally {
      browser.destroyForcibly();
    }
    return Jsoup.parse(dir.resolve("dom.html"));
  }

  /** Counts the pixels of a colour, allowing for rounding in blends. */
  private static long pixels(BufferedImage image, int colour) {
    int width = image.getWidth();
    return Arrays.stream(image.getRGB(0, 0, width, image.getHeight(), null, 0, width))
        .filter(
            pixel ->
                List.of(0, 8, 16).stream()
                    .allMatch(
                        shift -> Math.abs((pixel >> shift & 255) - (colour >> shift & 255)) <= 2))
        .count();
  }
}
