# Where the time goes

## The questions, written before any machine was started

One machine with 32 cores holds some 150 nodes and has no real network, so only separate machines can answer these:

1. When the main job (400 workers, 2,000,000 accounts, 60,000 transfers a second) runs on up to 1,000 one-core machines, how long is each phase, and do the machines compute, send, write or wait?
2. At `"max"` with 200,000,000 accounts, 300 machines committed 505,000 a second while the median one was a third busy. What do they wait for, and what is the next ceiling once readers no longer lower the load?

300 machines come first, because they are the fewest that a plan sizes for 1,500,000 a second. 1,000 are asked for only if 300 hold.
