# Any local user could write to a throwaway etcd

Recorded in the project's own [journal](../throwaway-cluster-keys.md). etcd keeps its users with its data. So a new cluster was open until the launcher
had made `root`, and one whose members a script had all wiped stayed open until the run ended.

Every port now asks for the cluster's certificate again. That is a flag of the server, so it holds from the first moment and through any wipe. The user `root`, its
token and the launcher's watch for an open cluster are gone. `data/login/env` names the certificate, and with it `etcdctl` takes an address that has no scheme.

Making `root` sooner, or starting from a prepared database, would not help: a script can wipe and start the members while the launcher is paused.
The cost is the CPU time for TLS that the earlier entry measured.
On starved cores a first handshake outlasted a request, and the check for a member that is listed twice saw nobody. So connections now start early, and that check waits for them.

`ThrowawayAccessIT.etcd` wipes every member under a paused launcher, and then tries to write with no key.
