# Asynchronous MySQL got no warning

- **Found by** a model that followed the manual.
- **How it showed.** A run warned of weak semi-synchronous settings, and said nothing of none at all. The manual's command did not find a lost commit after a clone.
- **Cause.** Only `semi-sync` was examined, and the command did not name the folder.
- **Fix.** `async` always warns, and the manual names `abandoned/`.
- **Test.** `soDoesAsynchronousReplication`.
- **Cost.** None.
