"""What a campaign says of one seed, against that seed's own run."""

from typing import Iterator

from run import Run

from .ending import EXIT_STATUS


def seed_judged_alone(run: Run) -> Iterator[str]:
    if not run.scenario.seed:
        return
    status, results = run.observed.campaign["status"], run.observed.campaign["results"]
    lines = [line for line in results if line["seed"] == run.scenario.seed]
    lost = next((one["lost"] for one in run.report["violations"] if one["lost"]), None)
    due = run.report["verdict"], run.report["transfers"]["verified"], lost
    if [(line["verdict"], line["verified"], line["lost"]) for line in lines] != [due]:
        yield f"the campaign has {lines}, and the run {due}"
    verdicts = {line["verdict"] for line in results}
    worst = next(one for one in ("fail", "inconclusive", "pass") if one in verdicts)
    if (status, results[-1]["campaign"]) != (EXIT_STATUS[worst], worst):
        yield f"the campaign exits {status} as {results[-1]['campaign']}, with a seed's {worst}"
