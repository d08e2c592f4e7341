# `clean` deleted other people's rows under a marked prefix

A model tester put a key of its own under `PREFIX/pin/` after a run on etcd. `clean` and `doctor` deleted it, and exited 0.

`Prefix` went by names alone, and took all of `pin/` for its own. The same held for a row named `in-use`, and for any value under an account's or a receipt's name, on MongoDB too.

A row now counts as a run's only if a run could have written its value too. There are two pins, and the adapter says what their values look like. `in-use` holds a claim's
id, and accounts and receipts hold numbers. Markers still go by name, as they hold several kinds of bookkeeping. A row that a store has garbled is now left alone as well, and the next claim names it.

`PrefixTest.aForeignRowAmongTheBookkeepingIsRefusedAndKept` and `EtcdSettingsIT.aRowWithAPinsNameAndAnotherValueIsRefusedAndKept` show it.
