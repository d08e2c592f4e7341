# A campaign ran a team's ledger under conditions for which it was not written

**Found** by a model tester of the further operations. The sound example `cards.toml` failed as `broken-limit` at a drawn isolation level. The statement `whole-rows` failed a ledger with UUID keys. Other seeds were refused: for the right `RELOAD` that statements brought to the login, for operations that the ledger lacks, for a kind of cluster that was drawn on a team's own MySQL, and for row security beside a check.

**Cause.** The draw left out only the keys that a plan sets, and asked only some of the checks that `run` makes. Those checks let the bundled statements through beside a setup.

**Fix.** With a setup, a campaign draws only the skew and the server's settings, unless `draw` names more. The bundled statements that are not routine are refused there, as the manual said. The kind of cluster is not drawn on a team's own, or under a plan's checks or its command `ready`. Row security is refused beside checks. Every candidate that changes a key goes through all of `run`'s checks that need no connection, together with those already drawn.

**Rejected.** Mending the one `ORDER BY` of `whole-rows` would leave the other statements, which also count on a numeric `id`.

**Test.** `IngredientDrawTest` and `IngredientsTest`.

**Cost.** A ledger's campaign tries fewer conditions by default. Drawing a seed asks the server's program for its release a few more times.
