# Cheaper signatures

## The problem

Every frame is [signed](bugs/stranger-on-a-free-port.md) unless there is TLS. In a profile of all JVMs at top speed, HMAC-SHA256 took 8.0% of the CPU, far more than any other method. A transfer makes about 700 bytes of frames, and each byte is hashed by its sender and by its receiver.
It was worse on nodes that have only the quick compiler, such as a fleet's candidates for the lead, because the JVM uses the processor's SHA instructions only in optimised code.

## Options

Each figure is the best of eight loops over a buffer of 64 KB, on one core of a Xeon with SHA instructions.

| option | optimised, GB/s | quick compiler, GB/s | verdict |
|---|---|---|---|
| HMAC-SHA256 of every byte | 1.4 | 0.12 | As it was. |
| AES-GCM with the frame as added data | | | Reasoned only. It is one library call, but its speed also depends on optimised code, and without that Java multiplies bit by bit. |
| Sign only small frames, or none on one machine | | | Rejected. The large frames are the rows. |
| **NH on 32-bit words, twice** | **6.4** | **2.3** | Chosen. It is the hash of UMAC as published, and is five lines. |
| The same on pairs of words in a `long` | 8.4 | 2.2 | It needs keys twice as large, for each of a fleet's connections. |
| NH on 64-bit words, once, with no carry between the halves of its sum | 12.6 | 2.7 | That is not the hash whose bound is proven. |

No library for Java has UMAC, so `Signer` writes it out. It replaces each block of 1,024 bytes by two sums, and HMAC-SHA256 signs those with the frame's place and length.
The first version left the bytes after the last whole block to HMAC. In a short run with only the quick compiler, those were two fifths of the cost of signing, so they are now filled up to a block.

## What it costs

A changed block is taken for the true one with a chance of 2^-64, where HMAC alone left 2^-256. A forger learns nothing from tags, as the sums are never sent. There is only one try, since a wrong tag ends the connection and the next one has new keys.
Each direction of a connection holds a key of 1 KB, which takes 33 HMACs to make. All nodes of a run must be of the same release, as before.

## What it gained

Signing fell from 8.0% to 3.3% of the CPU, in one profile of each build, with the first version.

**The wrong guess** was that this would bring back most of the top rate. It did not: with this change the benchmark was still 10% slower than 0.6.0.
