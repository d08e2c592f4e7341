"""Campaigns, whose seeds draw their own faults and share the harness's processes."""

from dataclasses import replace
from typing import Any

from .journal import ANY_SQL, WITH_A_JOURNAL
from .managed import POSTGRESQL
from .operations import ALL_FOUR, SERIALIZABLE
from .shape import MEMBERS, Scenario, fault, steps

# Drawn ingredients meet real bugs of the stores, for which no verdict can be called due.
_SEED = {"duration": 10, "load.rate": 200, "load.skew": 0.6, "ingredients.draw": []}
_SOUND = Scenario("", "pass", {}, steps("0 lie replies"), needs_unknowns=True)


def _campaign(name: str, plan: dict[str, Any], failing: Scenario, **more: Any) -> Scenario:
    """A failing seed follows a sound one, and two sound ones follow it."""
    plan = _SEED | plan
    seeds = (
        replace(one, name=f"{name}/seed-{seed}", plan=plan, seed=seed, **more)
        for seed, one in enumerate((_SOUND, failing, _SOUND, _SOUND), 1)
    )
    return Scenario(name, "fail", plan, seeds=tuple(seeds), **more)


def _failing(script: str, kind: str, **more: Any) -> Scenario:
    return Scenario("", "fail", {}, steps(script), kind=kind, **more)


WARM = [
    _campaign("warm-reference", ALL_FOUR, _failing("0 lie leg.replica-1", "wrong-read")),
    _campaign(
        "warm-postgresql",
        POSTGRESQL | ALL_FOUR | SERIALIZABLE,
        _failing("0 do tamper store-leader", "stray-write", struck=MEMBERS),
    ),
    _campaign(
        "warm-journal",
        POSTGRESQL | WITH_A_JOURNAL,
        _failing("0 do move-unplaced store-leader", "", struck=MEMBERS),
    ),
    # Its next seed finds the failing seed's rows in the store.
    _campaign(
        "warm-sql",
        ANY_SQL
        | {
            "store.commands": {"checkpoint": 'psql "postgresql://postgres@$1" -c CHECKPOINT'},
            "campaign.actions": ["checkpoint"],
            "faults": [fault(2, "kill", "log-2", 1), fault(4, "pause", "leader", 3)],
        },
        _failing("0 do move-unplaced source", "", struck=MEMBERS[:2]),
        own_postgresql=True,
    ),
]
