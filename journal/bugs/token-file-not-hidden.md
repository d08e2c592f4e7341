# An etcd token was not among the known secrets

**Found by** a model developer of the etcd adapter, by reading, and a model tester of the operator's tools. The text of `token_file` was not hidden in logs and evidence, as that of `password_file` and `key_file` is.

`Secrets` now reads that file too, and `cert_file`, which may hold the key. `EvidenceWriterTest.aTokenInAFileIsHidden` shows it.
