# After a restore of a site's etcd, two groups had the same generation

**Found by** an independent check of the operator's tools, on pretend hosts.

**How it showed.** Two racks began a generation without the third. The site's etcd was restored, and the lone rack began one with the same number. The two racks then committed in that record, which listed none of them.
At the next abort the job failed, and told the hosts with the newest commits to move their folders away.

**Cause.** A worker took any later revision for a sequel, unless its generation or epoch was lower.

**Fix.** No swap changes the state, run or members of a running generation. A worker now holds what it reads to that same rule, and abandons a ledger that breaks it.

**Test.** `ARestoredLedgerThatRepeatsARunningGenerationIsAbandoned` in tests/unit/ledger/record/ledger_client_test.cc.

**Cost.** A read of a changed record compares its list of members.
