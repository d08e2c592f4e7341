# etcd: a token with no login was never sent

A model tester gave a plan a valid `token_file` and no password. It was refused with "user name is empty".

`EtcdConnection.channel` looked for a login before it looked for the token. It now sends the token first, and keeps it after a refusal if there is no login to fall back on.

`EtcdSettingsIT.aTokenIsEnough` shows it.
