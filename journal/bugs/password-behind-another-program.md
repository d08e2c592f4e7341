# A password behind `docker exec` was accepted

**Found** by a model that reread [its own fix](password-of-a-command-accepted.md). `docker exec db mysql -pX bank` was accepted, so its password went into the report.

**Cause.** `mysql` counted as the client only in listed places, and any program can start another.

**Fix.** The default is turned round. The word counts everywhere, but where it is known to name a user, host, service or folder. A mistake now refuses a plan instead of leaking.

**Test.** `TypedSecretsTest`. It also shows that a hidden line of bad TOML gets its true error, where each was said to need quotes.
