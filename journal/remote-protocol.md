# The protocol for adapters in other languages

**Problem.** An adapter had to be a Java jar, while a store's client is often in Go or Rust.

| option | why, or why not |
|---|---|
| gRPC | Not in Python's or Go's standard library, and it needs generated code before the first line of a tutorial. Not built. |
| JSON lines on standard input and output | The adapter must do its own multiplexing, one stray `print` breaks it, and it cannot be a server that already runs. Not built. |
| HTTP with JSON columns | Chosen. Both libraries give a thread for each call, and `curl` can ask. The SQLite tutorial is 191 lines. |

**One program for each node.** One shared program would be a single point of failure and of load in a fleet, and `clean` and `check` have no
supervisor to start it. A child that exits when its input ends needs no clean-up, even after `kill -9` of its parent. Every request names its
store, so a restarted program needs no session.

**Nothing has a default.** An empty list taken for "no rows" is a false violation, and Go writes an empty slice as `null`. So a missing or
null column is an error, `more` and `through` are required, and a reply repeats its request's id. The one flaw that is let through is a key
that comes twice in a scan, since PostgreSQL has really done that.

**The client's own timeout is not enough.** It ends with the reply's headers, so half a body would be waited for without end. Each call
has one deadline that cancels the exchange; a test stalls in mid-body.

**Keys are numbers**, as in the Java interface. Names would have spared JavaScript its `BigInt`, but SQL adapters would parse them
back, and positions need 64 bits anyway.

## The full load

At 60,000 transfers a second the auditors list every change of four copies and read every written row: millions of JSON entries a second.
Three runs of each form, of `examples/full.toml` for 40 s through the protocol and back, on 32 quiet cores:

| form | verified a second | harness CPU-seconds | harness memory |
|---|---|---|---|
| Each message is a Jackson tree, parsed on the common pool. | 5,853 to 36,508; load paused in all three, and two were stopped after 80 s | 880 to 1,018 | 20 to 25 GB |
| Columns are parsed straight into arrays, and each call has a thread. | 58,456 to 58,804, closing audit included; no pause | 472 to 517 | 6.1 to 6.3 GB |

The two changes were measured together. A page of 500,000 rows had been a million objects; scans ran into their timeout, and leaders changed.

The HTTP client was the first suspect, and is not the cost. A call takes about 0.5 ms of CPU at both ends together, and `HttpURLConnection`
0.15 to 0.3 ms: about one core, of thirteen. Binary columns were not tried, since they would cost every adapter its plain JSON.

**A deadline counts only time in which the process runs.** A timer that fired as a paused worker woke threw away a reply that lay in its socket.
Calls now wait as the other adapters do, with `kit.Replies`.
