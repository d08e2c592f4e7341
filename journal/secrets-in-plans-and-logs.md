# Passwords stay where they were given

## The problem

Runs against secured clusters showed four leaks. Every follower was sent the store's login, even one of another kind. The last line of a failed
command went into the reports and the terminal as it was; only the evidence was masked. `check --effective` printed `wsrep_sst_auth`.
MariaDB connections were in clear unless the plan asked for TLS, and one of them carries the binlog of every database.

## Followers

The kit's `Options` fell back to one pair of variables. An adapter sees only its options, so the plan's reader now gives each follower the option
`login_from`, and every adapter that uses the kit is mended with no change of its own. A field in `StoreSettings` was the other way; adapters that
are already compiled would have ignored it, and gone on leaking. A remote adapter reads the variables itself, so its program's environment is rewritten.

An etcd follower that refused the run's empty login would have held the opening for 90 s. So where only the store has a login, the follower is asked once before the run.

## Masking

| way | why not, or why |
|---|---|
| a pipe through the launcher | A `restart` command leaves a server that holds the pipe, and gets `SIGPIPE` when the launcher ends. |
| a private file, copied to the log | That server would write to a deleted file for ever, where nobody sees it grow. |
| **stars written over the secret, in the log** | The length stays, so it is safe beside writers that append. The quoted line is read afterwards, so cutting it at 200 characters cannot split a secret. |

The price is that a secret is in the log while its command runs. The reaper masks all logs again, which covers a launcher that is killed.
A password file with a byte order mark was never masked, because the mark was taken for part of the secret.

## Plans

Masking `check --effective` would have mended one of five places: a plan is also saved, reported, put in the evidence and put on command lines.
So a plan that holds a password is refused. The test that plants secrets then found a sixth: the refusal repeated the `--set` with its value.

## MariaDB

The server cannot filter a binlog dump by database, so the rows will come; what we can choose is whether they cross a network in clear. The JDBC driver has
no "preferred" mode. We try TLS and remember a refusal, because each broken handshake counts towards `max_connect_errors`. The refusal has no code, so this
is a place where an error is told by its text; the throwaway cluster's test fails if the text changes.

## Shaded libraries

gRPC brings Netty 4.1.133; a BOM lifts it to 4.1.142. Ratis's newest third-party jar has a relocated 4.1.136. It stays: the reference store gives Ratis
its own transport, so that Netty opens no socket and parses nothing. In a run with a killed commit node, `-Xlog:class+load` showed only its `util` packages: no codec, handler or transport.
