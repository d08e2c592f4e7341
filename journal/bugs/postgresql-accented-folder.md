# A throwaway PostgreSQL did not start in a folder with an accent

Found by a model tester. The subscriber could not reach its relay.

`member.sh` sets `LC_ALL=C` for the servers, and the relay, a Java program, then could not open a path that is not ASCII. It now gets the
launcher's locale.

Test: `UpkeepTest`, whose cluster lies in such a folder wherever the locale allows that name.
