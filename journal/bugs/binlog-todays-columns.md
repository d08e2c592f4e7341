# Logged rows were read by today's columns

- **Found by** a model tester of MySQL and MariaDB.
- **How it showed.** Several `ADD COLUMN` in a row, system versioning or a unique text column failed a sound ledger, or left it inconclusive.
- **Cause.** The catalog had to match the logged row, hidden columns and history rows were unknown, and a commit that could not be decoded counted as the member's own.
- **Fix.** Logged names are used if there are any, and else the one way in which the types then and now line up. Anything else is a `Doubt`, which accuses nobody. Columns of one type that change places before their rows are read are still confused.
- **Test.** `aSetupsRowsAreReadAsTheyWereLogged`, `hiddenColumnsAndRowsAreNoBalances`, `namesInTheBinlogTellColumnsOfOneTypeApart`.
- **Cost.** Two more queries for each shape.
