# Hiding a secret broke the plan and the report in the evidence

**Found by** a model tester of the operator's tools. With `MYSQL_ALLOW_EMPTY_PASSWORD=true` in the environment, every `true` in those files became `[hidden]`, and neither parsed.

Secrets were replaced in the finished TOML and JSON. They are now replaced in each text before it is written. `EvidenceWriterTest` reads both files back.
