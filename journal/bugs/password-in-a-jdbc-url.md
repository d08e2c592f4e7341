# A password in a JDBC URL got into the reports and the evidence

- **Found by** a model tester who held the adapters against the stores' sources.
- **What happened.** A plan whose `url` had `password=%23...` was accepted, and the reports and the evidence showed it. So were Oracle's `user/password@`, a password that starts with `$`, and SQL Server's `accessToken` and `keyStoreSecret`.
- **Cause.** Options were searched with the pattern for shell commands, which takes a value that starts with `%` or `$` for a variable. A second list of patterns, for the URLs in variables, knew more keys, and neither knew Oracle's form.
- **Fix.** The options of a store and of its followers are searched with that second list, which now has Oracle's form and values in braces. A password in a dialect's file is masked too. A run that was stored with such a plan still opens.
- **Test.** `TypedSecretsTest.aUrlWithAPasswordIsRefusedOfAStoreAndOfAFollower` and `KnownSecretsTest.oraclesFormOfAUrlIsKnownToo` failed before.
