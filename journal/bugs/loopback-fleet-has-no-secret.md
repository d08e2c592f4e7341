# Any local user can join a loopback fleet that has no token

- **Found by** a model reviewer of the handshake, by reading. It has not been staged.
- **Cause.** Without `LEDGERWATCH_TOKEN`, the secret of a fleet's visitors is a constant. A visitor is told the run's identity, and the nodes' secret follows from that alone. A run with no `[fleet]` draws its secret, and is not affected.
- **Fix.** None yet, and no test. The likely one is a default token in a file that only its user can read.
