# Nights of one plan were taken for one run

**Found by** a model tester of fleets, in four ways, each on a sound store.

| what happened | what was reported |
|---|---|
| Last night's crashed host came back, and joined tonight's run. | "acknowledged commits are gone" |
| A host came back after the end, and wrote to the released prefix. | A pass became a fail. |
| Hosts started while a failed run's first host was still in its hook. | They gave that run's violation as their own. |
| A host had an older plan, with another prefix. | Its transfers were "lost". |

## The cause

The secret was the token and a digest of part of the plan, so it was the same every night. A folder with data started its nodes at once, without asking whether its run still existed.

## The fix

A run has a random identity, which is in its folders, its secret and, on a real store, a marker. One host, the founder, draws it, and starts once most of a panel of up to 21 hosts has taken up its offer.
Another host starts once the run has nodes at work and holds a real store's prefix; with no such store in reach, over a third of the panel stands for that. After a loss of every host, most of the panel must be back with the run's folders.
A node uses a real store only while the marker, or most of the panel, has confirmed its run in the last 4 s, so a host that stood still does not touch the store after the end.
The digest now covers the whole plan.

These were reasoned about, and lost:

- The first host draws the identity. With the reference store a run may open without that host. It cannot open without any copy, so the first storage node's host does it, and no election is needed.
- Take the identity from any host that has one. Last night's host has one too. A run survives a third of its hosts being away, so it takes more than a third to show that it is live.
- The founder starts at once. If it crashed then and came back a night later, it would offer its old disks as a new run. Nothing is kept until a quorum has the offer.
- The identity in each adapter's claim. That changes every adapter, users' own too. A marker needs only `readLatest` and `commit`.
- A port for the launcher. Firewalls would have to change, and a stopped launcher would hide nodes that are at work. The nodes answer for their host.

## What it costs

A run starts only when most of the panel is up. A replaced host waits while two thirds of the panel, itself included, are away or empty, unless a real store vouches for the run.

## Tests

`FleetNightsIT`, `EntranceTest`, and `FleetIT.aHostThatStartsTheNextRunDoesNotTakeTheLastOnesVerdict`.
