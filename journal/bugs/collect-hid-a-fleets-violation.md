# `collect` hid a fleet's violation behind one host's folder, or a full disk

**Found** by a model tester of the operator's tools. Two hosts of three had found a violation. The third had been refused at its start, or had come too late, and `collect` exited 2 with no report. Onto a disk that filled, it exited 3 and left a report that said inconclusive. A run whose own disk was full wrote no `lost.csv`. The collected report also said that a job had never run, unless the first host's folder was named first.

**Cause.** Each folder had to be whole and of the run before any was judged. Only a campaign's branch of the command knew that a violation outranks a failed write, and the report was written before it had a verdict. The run gave its reserve of disk back only after it had listed the lost payments. The counts of ingredients came from one host's report.

**Fix.** Once a whole folder has a finding, a folder that is empty or damaged, or took no part, is left out with a warning. One of another run is still refused. So is any such folder beside a pass, since it may be all that there is of a later night. A failed write leaves the status at 1, and only the final report is written. The reserve is given back before the list is made. Each ingredient counts as on the host that used it most.

**Test.** `SavedFindingsTest`. The reserve has no test of its own.

**Cost.** None.
