# The password of a JDBC URL was not masked

**Found** by a model tester of the operator's tools, with a hook that printed its settings.

**Cause.** One pattern knew `user:password@`, as it was spelt there. It missed `?password=`, a raw `/` or `@`, and the decoded form.

**Fix.** `ConnectionStrings` takes every reading of a variable: URLs, their queries, libpq's and ODBC's keywords and Go's form, each also decoded. Masking a wrong reading too does no harm.

**Test.** `KnownSecretsTest`.
