# Four small leaks of secrets

**Found** by a model tester of the operator's tools.

| what leaked | cause | fix |
|---|---|---|
| The password of a `dblink` in a check, into the reports | Queries were not looked at. | A quoted text with `password=` is refused. A column of that name is not. |
| The password of a mistyped endpoint, in the error | Only what followed `=` was cut, and not by every error. | Errors that quote a value cut a URL's login too. |
| A password with an apostrophe, in a command's log | dash quotes it otherwise than bash. | Both spellings are masked. |
| `fleet.tls_key`, in a hook's log | Only the stores' files were watched. | It is watched too. |

**Test.** `TypedSecretsTest`, `KnownSecretsTest` and `SecretsTest`.
