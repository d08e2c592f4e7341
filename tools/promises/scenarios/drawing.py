"""Scenarios that follow from a seed."""

from random import Random

from .shape import Scenario, Step, bug


def drawn(seed: int) -> Scenario:
    """Overlapping faults from outside that all end. Disks are lost only where the rest suffice."""
    random = Random(seed)
    copy = random.choice(["primary", "replica-1", "replica-2", "follower"])
    frail = [f"log-{random.randint(1, 3)}", f"commit-{random.randint(1, 3)}", f"{copy}-1"]
    frail += [f"auditor-{random.randint(1, 3)}", "worker-1"]
    nodes = [f"{role}-{n}" for role in ("log", "commit", "auditor") for n in (1, 2, 3)]
    nodes += ["worker-1", "worker-2", f"{copy}-1"]
    events = []
    for node in random.sample(nodes, random.randint(4, 9)):
        down = random.uniform(1, 12)
        up = down + random.choice([0.1, 1, 2.5, 5])
        if random.random() < 0.35:
            events += [(down, "stop", node), (up, "resume", node)]
            continue
        events += [(down, "kill", node), (up, "start", node)]
        if node in frail:
            disk = random.choice(["restore", "empty"])
            events.append((down + 0.01, disk, node))
            if disk == "restore":
                events.append((random.uniform(0, down), "save", node))
    events.sort()
    before = [0.0, *(at for at, _, _ in events)]
    script = (Step(round(at - last, 2), *rest) for last, (at, *rest) in zip(before, events))
    plan = {"seed": seed, "duration": 22, "bugs": [bug("lost-replies", 1, count=2)]}
    return Scenario(f"drawn-{seed}", "pass", plan, tuple(script), needs_unknowns=True)
