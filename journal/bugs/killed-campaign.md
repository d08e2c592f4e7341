# A killed campaign's run went on

A model tester of the operator's tools sent SIGKILL to `campaign`. Its run went on with all its faults, as only a shutdown hook tied the two together.
After SIGTERM the campaign also returned while the run was still undoing.

Now the run watches its parent, and ends as after a signal when that is gone. The hook waits for the run.

Test: `HuntIT.theRunOfACampaignThatIsKilledEnds`.
