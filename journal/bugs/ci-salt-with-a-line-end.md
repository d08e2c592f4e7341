# A test split a password's hash in two

**Found** by CI: `SharedMysqlIT.onMysql` saw a line that was not the run's, and was not there before.

**Cause.** MySQL salts each password with 20 random bytes. Its client escapes a line feed, but not a carriage return, and the test split lines at either. The second half of the run's own login was then not recognised. About one salt in seven has that byte. The kept output shows it.

**Fix.** The test splits at line feeds alone. It compares the same text.

**Test.** That one. The product was right.
