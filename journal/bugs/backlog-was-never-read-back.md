# A backlog under load was never read back

A model that read the project's records listed it. When a copy caught up by over 87,000 transfers at once, its reader skipped them and the load ran longer, which cannot find a wrong read among them.

**Cause.** Reading a backlog in the reader's steps would have kept it from new commits.

**Fix.** `SideReads` reads the backlog back beside the steps, a part at a time, for as long as the copy has that history. The time is still withdrawn and made up, since these reads come late, and a reader that dies does not hand its backlog on.

**Test.** `ReadersTest.soIsOneUnderLoad`.

**Cost.** One more list and read at a time on a copy that has just caught up.
