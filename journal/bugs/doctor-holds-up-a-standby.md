# `doctor` called a sound standby broken

Found by a model developer, when `SharedPostgresIT` failed on an overloaded machine: "terminating connection due to idle-in-transaction timeout".

Two checks keep a snapshot open, and wait until the copy shows a later commit. On a standby without `hot_standby_feedback`, replay can wait for that
very snapshot, for 30 s by default. That this was the cause is inferred: the server's log was gone. The checks now wait 3 s for the later commit, and then
go on. A copy that has not applied it cannot show it by mistake either.

Test: `HeldUpCopyTest`.
