# A process with no secret could read and change a run

- **Found by** a model tester of the core.
- **What happened.** While a node was down, another user's process listened on its port. It passed a caller's greeting and proof on to another node, and then made calls of its own. It read the primary's rows and committed one, so a sound run failed.
- **Cause.** A caller sent its proof before it had compared the greeting's name with the node that it wanted. On one machine no frame was signed, so nothing after the handshake depended on the secret.
- **Fix.** The caller checks the name first, and every frame is signed unless there is TLS. On one machine, the proofs and keys also cover the connection's two addresses.
- **Why all three.** The name alone leaves a way in: the stranger keeps the caller's connection, lets go of the port, and passes it on to the right node when that is back. Signatures stop it from writing there, but not from reading. Only the addresses show that it stands between. They cannot be used between machines, where a router may translate them, and where the manual offers TLS against readers.
- **Test.** `StrangerTest.aCallerGivesNoProofThatAnotherNodeWouldTake` and `onOneMachineNobodyCanStandBetweenTwoNodes` failed before.
- **Cost.** Signing lowers the top speed on one machine by about 6%, which is within the spread between runs. `examples/benchmark.toml` for 40 s on 32 cores, three runs of each build in turn, verified 1,505,000 a second before (1,219,000 to 1,568,000) and 1,414,000 after (1,363,000 to 1,460,000).
- **A second cost,** which a model tester of this fix found: [no run started on a machine that masquerades its loopback](masqueraded-loopback-stopped-every-run.md). The life of the listener has since taken the place of the caller's address.

Frames are now [signed only between machines](../cheaper-signatures.md#what-was-chosen-in-the-end).
