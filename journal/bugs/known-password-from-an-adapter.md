# A known secret in an adapter's answers reached the report

**Found** by a model tester of the operator's tools, with an adapter whose look-up command held a database's URL.

**Cause.** The report masked its sentences and its plan, and not what adapters say of members, commits and rows.

**Fix.** Those are masked too. A password that is an everyday word, such as `postgres`, is hidden there only where it stands as a password, or the look-up commands would no longer work.

**Test.** `ReporterTest.whatAnAdapterSaysIsMaskedAndItsCommandsStayUsable`.
