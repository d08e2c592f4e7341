"""Holds a run against each promise. A check yields a sentence for each way in which it broke."""

from typing import Callable, Iterator

from run import Run

from .ending import collected_alike, ends_cleanly, exercised, right_verdict
from .findings import loss_counted, named_in_time, reproducible
from .operations import rules_of_operations
from .own_word import borne_out_by_own_log, totals_heeded
from .pace import only_the_rate_falls
from .reads import copies_match_model, no_blind_pass, one_version, reading_told_truly
from .recovery import outages_told_truly
from .seeds import seed_judged_alone
from .transfers import nothing_lost, recorded_first, unknowns_settled

# The column's heading, the promise, and its check.
CHECKS: list[tuple[str, str, Callable[[Run], Iterator[str]]]] = [
    ("1", "an intent is on two disks before it reaches the store", recorded_first),
    ("2", "audits read and compare copies at one version", one_version),
    ("3", "a fault is reported in 30 s, once, and named exactly", named_in_time),
    ("4", "a violation can be reproduced from retained data", reproducible),
    ("5", "lost load, history or quorum never passes", no_blind_pass),
    ("6", "an unknown outcome is no false alarm and no hidden loss", unknowns_settled),
    ("saved", "no acknowledged commit is lost, in a failover or otherwise", nothing_lost),
    ("lost", "what the store lost is counted exactly, and never passes", loss_counted),
    ("ops", "currencies, holds and limits keep their rules", rules_of_operations),
    ("reads", "the report tells truly how long a copy went unread", reading_told_truly),
    ("copies", "every copy answers rightly, also on an old or empty disk", copies_match_model),
    ("sum", "the store's own total is asked for, and heeded", totals_heeded),
    ("log", "the store's own log has the commit that is named", borne_out_by_own_log),
    ("outage", "outages and objectives are right to half a second", outages_told_truly),
    ("verdict", "faults cost time, never the right verdict", right_verdict),
    ("collect", "collect gives the run's verdict from its folder", collected_alike),
    ("seed", "a campaign gives each seed the verdict of its own run", seed_judged_alone),
    ("pace", "too much load lowers the rate, and nothing else", only_the_rate_falls),
    ("ends", "the run ends by itself and leaves no process", ends_cleanly),
    ("tried", "the scenario's faults and bugs really happened", exercised),
]
