# One choice between kinds of store

## The problem

The reference store was loaded as an adapter, but the command line still asked "is it hosted?" in a dozen files: for its nodes, its plan keys, its
heap sizes, its claim and its leader. The launcher held a real store or null, and tested for that at nearly every step.

## Options

| option | why not, or why |
|---|---|
| Make the reference store a throwaway cluster like etcd's. | Reasoned, not built. Its nodes use the run's own network, so that partitions, TLS and a fleet's placement apply to them. A throwaway cluster stays on one machine, behind relays. |
| Move all of it into the public adapter interface. | Reasoned, not built. `api` would need `wire`, and every adapter's author would meet methods that only one store uses. |
| **One interface for each stage, with two implementations.** | The plan asks a `StoreKind`, the launcher a `RunStore`, and a node its `RunConnection`. Each makes the choice in one place. |

## What remains

`selftest`, `demo` and `bugs` name the reference store, as it is their subject. A hosted adapter must be on the program's own class path.
