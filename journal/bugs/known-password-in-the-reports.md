# A password that was typed into a command stood in the reports

**Found** by a model tester of the operator's tools. A hook had `mysqldump -p` and the store's password, and the run's and the campaign's pages printed it.

**Cause.** Only logs and evidence were masked, each by its own writer. The reports relied on the plan being refused, and the refusal knew only `password=` and URLs.

**Fix.** `Masking` takes the known secrets out of a report before any view has it, and out of a campaign's plan, usage errors and `doctor`'s lines. A command is refused if it has a known secret as a word, or a value after the password option of a store's own tool.

**Rejected.** Refusing every command that contains a known secret: with the password `postgres`, `psql -U postgres` could not be written. Such everyday words are only masked.
Masking every string of a report: a password of four digits changed commits, as it did in the evidence's copy of the report. Now only sentences and a plan's free text change.
The new refusals apply only to a plan that is about to run, so that stored runs still open and `clean` still takes an old plan.

**Test.** `TypedSecretsTest`, `SecretsIT`.

**A bug of the fix.** A model tester of it had `sudo -u mysql cp -pr` refused. Only options may now stand between the client's name and its `-p`.
