# A campaign that filled its disk hid its failure

A model tester of the operator's tools found that `campaign` exited 3 with a stack trace if it could not write its results after a seed had failed.

Now a failure is noted before anything is written, from the report or the run's exit status, and it outranks any later error.

Test: `HuntIT.aFailureOutranksACampaignsOwnTrouble`.
