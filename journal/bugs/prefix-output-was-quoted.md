# What a failing prefix printed got into a campaign's public files

- **Found by** a model tester of the built-in faults.
- **What happened.** A token that the prefix had fetched by itself was in the page, the JUnit file and the results.
- **Cause.** The probe used a function that was made for `store.commands.logs`, and quotes the last line.
- **Fix.** The output goes to a temporary file that only its owner can read, and the refusal names that file.
- **Test.** `ViaTest.whatAFailingPrefixPrintsGoesOnlyToAPrivateFile`.
- **Cost.** None.
