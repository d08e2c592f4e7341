# A binlog that ends in zeros stopped the audit

- **Found by** a campaign on throwaway MySQL 8.4, in two of five seeds. Both killed every member, and cut their power a few seconds later.
- **How it showed.** The closing audit waited for one member, whose server answered "bogus data in log event".
- **Cause.** The file that the kill had ended had zeros from its last commit to the end of a page. The server mends only its newest file, and never streams past such an end. We did not find out whether the server or the file system left the zeros.
- **Fix.** The feed goes on at the next file. That file says which commits came before it, so damage that hides a commit is a gap in the history.
- **Test.** `ReplicatedServers.aFileThatEndsInZerosIsReadPastUnlessTheyHideACommit`, on MySQL and MariaDB.
