"""A build in which a wrong read is logged and does not end the run, so that a run can have many."""

import re
import shutil
import subprocess
from pathlib import Path
from typing import Iterator, NamedTuple

SOURCE = "harness/src/main/java/io/ledgerwatch/harness/reads/Suspects.java"
FILING = "sink.accept(new WrongReads(copy, episode.reads, millis, List.copyOf(episode.rows)));"
LOGGING = """
    if (episode.rows.stream().anyMatch(Row::holds)) {
      long began = System.currentTimeMillis() - (loop.nanoTime() - episode.firstAt) / 1_000_000;
      System.err.println("wrong reads of " + copy + " from " + began + " for " + millis);
    }
"""
LOGGED = re.compile(r"^wrong reads of (\S+) from (\d+) for (\d+)$", re.MULTILINE)


class Catch(NamedTuple):
    copy: str
    began_at: float  # the first wrong answer
    millis: int


def build(root: Path, out: Path) -> tuple[list[str], list[str]]:
    """Returns what stands for ./ledgerwatch, and the jars for the plan."""
    classes = out / "classes"
    text = (root / SOURCE).read_text()
    if text.count(FILING) != 1:
        raise SystemExit(f"{SOURCE} no longer files wrong reads as this script expects")
    services = classes / "META-INF/services"
    services.mkdir(parents=True)
    (services / "io.ledgerwatch.api.StoreWrapper").write_text("io.ledgerwatch.catchrates.Shield")
    changed = classes / "Suspects.java"
    # The annotations' jar is not among those that a run needs.
    changed.write_text(
        re.sub(r"import org.jspecify.*|@Nullable", "", text.replace(FILING, LOGGING))
    )
    jars = shutil.copytree(root / "cli/target/lib", out / "lib") / "*"
    shield = Path(__file__).with_name("Shield.java")
    subprocess.run(["javac", "-cp", jars, "-d", classes, changed, shield], check=True)
    jar = str(out / "logging.jar")
    subprocess.run(["jar", "cf", jar, "-C", classes, "."], check=True)
    return ["java", "-Xmx1g", "-cp", f"{jar}:{jars}", "io.ledgerwatch.cli.Main"], [jar]


def catches(folder: Path) -> Iterator[Catch]:
    for log in folder.glob("logs/*.log"):
        for copy, began, millis in LOGGED.findall(log.read_text()):
            yield Catch(copy, int(began) / 1000, int(millis))
