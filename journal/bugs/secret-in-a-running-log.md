# A secret stayed in a log while its command ran

Replaced: output is now [masked before it is written](../mask-before-writing.md).

The manual recorded it. A log was masked only when a command ended, and a command that outlived a killed launcher was never masked.

Now the log of a command or hook is private to the run's user, and what is new in it is masked every few milliseconds. After SIGKILL the reaper
masks until the command has ended, and `clean` does so if the reaper died too.

The bytes are still in the file for that moment. A pipe through a filter would avoid it, but would tie a server that `restart` leaves running to the filter's life.

Test: `InjectorTest.aSecretIsMaskedWhileItsCommandRunsInALogThatIsPrivate`.
