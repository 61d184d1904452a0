# `--rebuild-ledger` on 400 hosts of ten workers ran out of time

**How it showed.** With 400 real launchers and long names, the first one took 100 s of processor time and 6 GB, and then said that it took no part itself.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Each of the 4,000 summaries listed all 4,000 workers, and all extents of the store. The first launcher fetched and parsed them all, twice, and
copied its own for every poll. It also merged the disks' lists of extents one by one, which grows with the square of the disks too.

**Fix.** Hosts offer brief summaries, without those lists. The plan names the one or two disks whose lists it needs, and the first host fetches
just those. Lists of extents are merged by halves. The same case now takes 3 s and 0.1 GB.

**Test.** `ReopenPlan.NeedsTheLongListsOfTwoDisksOnly`. Every rebuild in tests/cluster and in the launchers' simulator goes through the second request.

**Cost.** Protocol: launchers have one more page, `/launcher/disks/N`. A rebuild takes up to four more requests.

**Independent check.** The chosen disk's host was killed between its brief summary and its whole one. It came back with the same disk, with an older one, or not at all.
The first case gave the same data, and the others were refused with the right cause. The unit test caught a plan that skips the second whole summary, but not a brief one
without its copies or its run. `ReopenPlan.ABriefSummaryTellsOfCopiesOfTheRunsEndAndOfALaterCommit` now catches those.
