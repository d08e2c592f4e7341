# `collect` refused a night, or wrote no page, and merged two releases

**Found** by a model tester of the operator's tools. A part that began on a full disk, or whose `upgrade_to` had another path, made it exit 2. A killed run's sparse disk images filled the disk before the page was written. Parts of 0.5.0 and 0.6.0 were merged.

**Cause.** Only an absent or empty folder counted as a missing part. The campaign's identity kept some paths and addresses, and had no release. The runs were copied whole but for `data`, and before the verdict was written.

**Fix.** A folder with a campaign's lock or results and no whole charter is a missing part, whose failures still count. The identity leaves out `upgrade_to`'s path, the hosts' data folder and port, and `balanced_readers`. The charter names the release. The verdict is written first, the worst runs are copied first, and images and backups stay behind. Each seed's plan is now copied. A line of the results that a full disk has torn is taken back, and one that is torn anyway counts as lost, wherever it is in the file.

**Test.** `CampaignPartsTest`.

**Cost.** `campaign.json` has one more field, and the page is written twice.
