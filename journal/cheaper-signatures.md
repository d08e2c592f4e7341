# Cheaper signatures

**Built, measured and taken out again.** Between machines, frames are signed with plain HMAC-SHA256. On one machine they are not signed. The code of the other path is in [cheaper-signatures.patch](cheaper-signatures.patch).

## The problem

Every frame is [signed](bugs/stranger-on-a-free-port.md) unless there is TLS. In a profile of all JVMs at top speed, HMAC-SHA256 took 8.0% of the CPU, far more than any other method.
It costs most on nodes that have only the quick compiler, as in short runs, because the JVM uses the processor's SHA instructions only in optimised code.

## Options

Each figure is the best of eight loops over a buffer of 64 KB, on one core of a Xeon with SHA instructions.

| option | optimised, GB/s | quick compiler, GB/s | verdict |
|---|---|---|---|
| **HMAC-SHA256 of every byte** | 1.4 | 0.12 | Kept. |
| AES-GCM with the frame as added data | | | Reasoned only. It is one library call, but its speed also depends on optimised code, and without that Java multiplies bit by bit. |
| Sign only small frames, or none on one machine | | | Rejected. The large frames are the rows. |
| UMAC, with the hash NH on 32-bit words, twice | 6.4 | 2.3 | Built. |
| The same on pairs of words in a `long` | 8.4 | 2.2 | It needs keys twice as large, for each of a fleet's connections. |
| NH on 64-bit words, once, with no carry between the halves of its sum | 12.6 | 2.7 | That is not the hash whose bound is proven. |

UMAC replaces each block of 1,024 bytes by two keyed sums, and HMAC signs those with the frame's place and length. Signing fell from 8.0% to 3.3% of the CPU, in one profile of each build.
That version left the bytes after the last whole block to HMAC. In a short run they were two fifths of what remained, so the patch fills them up to a block.

## Why it was taken out

- We found no library for Java that has UMAC, so it was cryptography of our own making, where plumbing should be one call into a well-kept library.
- It raised a forger's chance from 2^-256 to 2^-64 for his one try on a connection.
- **The wrong guess** was that it would bring back most of the top rate. With it, `examples/benchmark.toml` was [still 10% slower than 0.6.0](top-rate-after-the-fixes.md).

A library with native code would sign at the optimised speed on every node. None was tried.

## What was chosen in the end

On one machine, frames are not signed. The handshake there [leaves no way to stand between two nodes](bugs/masqueraded-loopback-stopped-every-run.md), and a process without root cannot write into another's connection. So a signature checked nothing that was not already certain.
That argument had one gap: a node also sent its life when it dialled, so a stranger on a free port could learn it before the node listened. A caller's greeting now has no life, as `StrangerTest.aNodeThatDialsAStrangerDoesNotShowItsLife` shows. Between machines, every frame is still signed with HMAC-SHA256.
