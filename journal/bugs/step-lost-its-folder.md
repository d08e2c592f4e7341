# A step on a host failed if a watcher tidied its folder away

- **Found by** `HostStepsIT`, in one of five rounds beside other load.
- **What happened.** A partition ended with "cannot open" and the name of its folder of notes.
- **Cause.** A step makes that folder, opens it and locks it, and tries again if the last fault's watcher has removed it meanwhile. But a failed redirection of `exec` ends the shell, so a removal just before the opening was never tried again.
- **Fix.** The folder is opened with `command exec`, which only fails.
- **Test.** The scene `a_step_goes_on_if_a_watcher_tidies_its_new_folder_away` removes the folder at that moment, and failed before.
- **The same race** then showed in the renewal of a lease, in 2 of 9 further rounds. A renewal takes no lock, and failed if the folder went after it had found it. It now fails only if the folder is still the run's.
