# With no row history, a commit that replaced a damaged row was named

A model reader inferred from waivers in two schedules that an innocent commit could be named. With the waivers out, 300 schedules of an absent copy held, and one of 200 with a bug did not.

**Cause.** A step that is wrong only because the row differed before it is named once snapshots have ruled out damage. With no row history the damaged row is grouped as an effect of that step,
so "examined" was taken for "ruled out" though a snapshot had shown it.

**Fix.** It is not named if the entry has that row wrong from before. The finding has the row's bounds. The waivers stay out.

**Test.** `RelationTest.aCommitThatOnlyReplacedADamagedRowIsNotNamed`.
