# A fleet's messages could be changed on their way

**Recorded** in the project's own manual: without TLS, only the start of a connection was proven. Whatever lay between two hosts could change a fact or a verdict.

## The fix

In a fleet without TLS, `Seal` signs each frame with HMAC-SHA256, over its place in the connection too. Each direction has a key, made from the secret and both nonces.
A run on one machine is not signed, as its traffic stays on loopback.

AES-GCM would have been one call as well. It was not tried: many nodes run without the optimising compiler, and so without the JVM's intrinsic for it.

## Tests

`SealTest` changes, repeats, drops and reflects frames between the two ends of a real handshake. `FleetIT` runs whole fleets with signed frames.
