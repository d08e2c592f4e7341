"""The report's outages and objectives, against the times at which clients had their answers."""

from typing import Iterable, Iterator, NamedTuple

from record import Sent
from run import Run
from truth import instant

LEAST_SECONDS = 0.5  # of an outage
EXACT_TO_SECONDS = 0.5


class Span(NamedTuple):
    """In seconds from the start of load."""

    start: float
    end: float

    @property
    def length(self) -> float:
        return self.end - self.start

    def shared(self, other: "Span") -> float:
        return max(0, min(self.end, other.end) - max(self.start, other.start))

    def __str__(self) -> str:
        return f"{self.length:.2f} s from {self.start:.2f} s"


def _gaps(run: Run, times: Iterable[float]) -> list[Span]:
    began = instant(run.report["load_started_at"])
    since = sorted([0, *(at - began for at in times if at > began)])
    return [*map(Span, since, since[1:])]


def gaps_between_transfers(run: Run) -> list[Span]:
    return _gaps(run, (t.heard_at for t in run.record.transfers if t.status == "COMMITTED"))


def _gaps_between_timely(run: Run) -> list[Span]:
    """Without the answers that a paused worker read as it woke, which may have come long before."""
    began = instant(run.report["load_started_at"])
    pauses = [fault for fault in run.report["faults"] if fault["action"] == "pause"]

    def slept(one: Sent) -> bool:
        wait = Span(one.sent_at - began, one.heard_at - began)
        return any(
            one.heard_by in pause["nodes"] and wait.shared(_lasted(pause)) > EXACT_TO_SECONDS
            for pause in pauses
        )

    committed = (one for one in run.record.transfers if one.status == "COMMITTED")
    return _gaps(run, (one.heard_at for one in committed if not slept(one)))


def _whole(run: Run) -> list[Span]:
    """The reported outages, with the parts of each joined. Neighbouring parts differ in cause."""
    whole: list[Span] = []
    end, cause = None, None
    for part in run.report["outages"]:
        continues = part["at_millis"] == end and part["cause"] != cause
        start = whole.pop().start if continues else part["at_millis"] / 1000
        end, cause = part["at_millis"] + part["millis"], part["cause"]
        whole.append(Span(start, end / 1000))
    return whole


def _reported(run: Run, *causes: str) -> list[Span]:
    return [
        Span(one["at_millis"] / 1000, (one["at_millis"] + one["millis"]) / 1000)
        for one in run.report["outages"]
        if one["cause"] in causes
    ]


def outages_told_truly(run: Run) -> Iterator[str]:
    if not (run.scenario.times_outages and run.passed):
        return
    gaps, reported = gaps_between_transfers(run), _reported(run, "store", "harness", "unknown")
    for gap in gaps:
        told = max(sum(map(gap.shared, reported)), LEAST_SECONDS)
        if gap.length > told + EXACT_TO_SECONDS:
            yield f"no transfer was acknowledged for {gap}, and the report lacks that"
    longest = max(gaps, key=lambda gap: gap.length)
    told = max([LEAST_SECONDS, *map(longest.shared, _whole(run))])
    if longest.length > told + EXACT_TO_SECONDS:
        yield f"no transfer was acknowledged for {longest}, and no one outage has all of that"
    gaps = _gaps_between_timely(run)
    for outage in _reported(run, "store", "harness"):
        # After the last acknowledgement the record cannot tell an outage from the end of load.
        real = max(map(outage.shared, [*gaps, Span(gaps[-1].end, outage.end)]))
        if outage.length > real + EXACT_TO_SECONDS:
            yield f"an outage of {outage} is reported, and the record has {real:.2f} s"
    yield from _of_each_fault(run, gaps)
    yield from _objective(run, gaps)


def _store_was_out(run: Run) -> list[Span]:
    """Times in which it acknowledged nothing at all, and which began in a fault of its leader."""
    struck = [_lasted(one) for one in run.report["faults"] if one["kind"].endswith("-leader")]
    return [
        gap
        for gap in _gaps(run, (one.heard_at for one in run.record.acknowledged))
        if any(_began_in(gap, fault) for fault in struck)
    ]


def _lasted(fault: dict[str, int]) -> Span:
    return Span(fault["at_millis"] / 1000, (fault["until_millis"] or float("inf")) / 1000)


def _began_in(gap: Span, fault: Span) -> bool:
    return fault.start - EXACT_TO_SECONDS < gap.start < fault.end


def _of_each_fault(run: Run, gaps: list[Span]) -> Iterator[str]:
    out = _store_was_out(run)
    for fault in run.report["faults"]:
        lasted, said = _lasted(fault), fault["outage_millis"] / 1000
        most = max((gap.length for gap in gaps if gap.shared(lasted)), default=0)
        own = out if fault["kind"].endswith("-leader") else []
        least = max((gap.length for gap in own if _began_in(gap, lasted)), default=0)
        if (said or LEAST_SECONDS) < least - EXACT_TO_SECONDS or said > most + EXACT_TO_SECONDS:
            real = f"{least:.2f} to {most:.2f} s"
            yield f"{fault['kind']}, {lasted}, is given an outage of {said} s, and had {real}"


def _objective(run: Run, gaps: list[Span]) -> Iterator[str]:
    if "objectives.max_outage" not in run.scenario.plan:
        return
    (objective,) = run.report["objectives"]
    said = objective["measured"] / 1000
    least = max((gap.length for gap in _store_was_out(run)), default=0)
    most = max(gap.length for gap in gaps)
    if not least - EXACT_TO_SECONDS <= said <= most + EXACT_TO_SECONDS:
        yield f"max_outage is measured as {said} s, and was {least:.2f} to {most:.2f} s"
    if objective["met"] != (said <= float(run.scenario.plan["objectives.max_outage"][:-1])):
        yield f"max_outage is judged wrongly: {objective}"
