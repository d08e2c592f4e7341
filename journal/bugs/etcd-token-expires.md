# `doctor` failed on an etcd whose tokens expire

**Found by** a model tester of etcd, with `--auth-token jwt` and a short `ttl`. Checks failed with "invalid auth token", and a commit's outcome was unknown.

**Cause.** A refused token made the next request log in again, and the refused one failed. A run tries again; `doctor` does not.

**Fix.** A request that is answered `UNAUTHENTICATED` is sent once more after a new login. etcd checks the token before it proposes anything, so the first had no effect.

**Test.** `ExpiredTokenTest`.
