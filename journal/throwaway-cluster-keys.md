# A key for every throwaway cluster

## The problem

Every throwaway cluster let any local user in. PostgreSQL trusted a role with `REPLICATION`, which before 15.19 can load any library, and under root
the server kept `CAP_DAC_OVERRIDE`. Galera's ports had no login, and a root `rsync` daemon outlived a run that ended during a state transfer.

## One folder, one shell file

Each adapter writes its keys to `data/login/`, and names them in the options that a user's own cluster would have. So connections and look-up commands
take the same path for both, and most branches on "is it ours" went. The file `env` logs the store's tools in, and the plan's commands get it
unasked, so no example plan changed. Unix sockets with peer credentials need no password, but partitions are made by TCP relays.

## PostgreSQL without its capability

It needed that only to reach a run's folder under a private one. A bind mount needs `CAP_SYS_ADMIN`, which root in a container lacks. Instead the script opens the
two folders as root, and the server gets `/proc/self/fd/7/data`: Linux checks no folder above such a link. The programs cannot be reached
that way, because PostgreSQL resolves its own path, so an installation under `/root` is refused.

## Galera

The group and incremental transfers use Galera's TLS, which checks both ends, and rsync gets the password. A daemon that runs as root always calls `setgroups`,
so these nodes keep `CAP_SETGID`. Letting the donor copy straight into the joiner's folder would need no daemon, but the copy would go on after the joiner
was killed or wiped; and a transfer script of our own would replace a part of the store under test.

## etcd: TLS first, then a token

Client certificates came first (the commit "Give every throwaway cluster a random key, and no capability"), because they leave no moment at which the cluster is open.
`examples/etcd.toml` at `rate = "max"` with 256 workers for 15 s on three cores, in turn, gave these verified transfers a second:

| no login | 1,681 | 2,126 | 2,249 |
|---|---|---|---|
| TLS for clients and peers | 1,435 | 997 | 778 |

The machine was busy, and twenty minutes later the first row was about 450, so only the direction counts. etcd 3.4 also
[starves watches under TLS](https://github.com/etcd-io/etcd/issues/15402). So for a time clients used a password, and only peers TLS. Side by side on the same
overloaded cores, twice, the harness used 80 and 84 CPU seconds with the token against 100 and 109 with TLS, and the store 21 and 26 against 27 and 33.
None of those four runs reached its planned load. The token has not been timed against no login on a quiet machine.

Logging in needs a quorum, and etcd's simple tokens die with a member, so a member that restarts while cut off could not be read. The launcher
therefore fetched one long-lived JWT (HS256) for all nodes. A wrong guess was that we could sign a token ourselves with a huge revision: no read was served with it.

The price was that etcd started open, until the launcher had made `root`; likewise after all members were wiped. So [certificates came back](bugs/throwaway-etcd-open.md).

## MongoDB

A first user can be made only through the localhost exception, which is open to everyone, and opens again after a wipe. The run logs in with the members' key instead, and the exception is off.

## Orphans

The reaper knew only descendants, and the daemon had lost its parent. A session per node fails because PostgreSQL's children start their own, and a mark in the environment would have us read other
programs' secrets. Now each node holds its registration open as descriptor 9, which whatever it forks inherits; the reaper ends every process that has it open for writing.
