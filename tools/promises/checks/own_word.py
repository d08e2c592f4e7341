"""The report against the store's own word: its totals, and its members' logs."""

from typing import Iterator

from run import Run
from scenarios import MEMBERS


def totals_heeded(run: Run) -> Iterator[str]:
    if run.wrong_totals and run.passed:
        yield f"a pass, though the store gave {run.wrong_totals[0]}"
    if run.passed and run.scenario.store != "etcd":
        summed = {total.copy for total in run.record.totals}
        for copy in set(MEMBERS) & set(run.scenario.copies):
            if summed.isdisjoint((copy, "null")):
                yield f"a pass, though {copy} never gave its own total"


def borne_out_by_own_log(run: Run) -> Iterator[str]:
    if not (first := run.first_in_own_log):
        return
    place = run.own_places.get(first.id)
    for violation in run.report["violations"][:1]:
        shown = {line["id"] for line in violation["transfers"]}
        if violation["kind"] == "failed-check":
            if not shown or not shown <= {sent.id for sent in run.spoiled}:
                yield f"the failed check shows {sorted(shown)}, and not only spoiled payments"
        elif violation["first_bad_commit"]:
            if place and not run.scenario.journal and violation["commit_label"] != place.label:
                yield f"{violation['commit_label']} is named, and the store's log has {place.label}"
            if first.id not in shown:
                yield f"the finding shows {sorted(shown)}, and the store's log has {first.id} first"
