# A Persian locale stopped a run

**Found by** a model tester of the operator's tools. A throwaway PostgreSQL was given its port in Persian digits.

**Cause.** `formatted` uses the user's locale, and it builds settings, queries and names in every module.

**Fix.** Each program sets the root locale as it starts. A locale at each call was the other way, and the next new call would have missed it.

**Test.** `RunIT.numbersHaveTheSameDigitsInEveryLocale`.
