# A second promise kept most hosts out of the ledger that they had just agreed to

**How it showed.** Twelve hosts lost their ledger. B opened the store, but only two others joined it. The rest said that their folders had been opened since, and waited until they gave up.

**Found by** the launchers' simulator, when a new kind of fault had changed what its seeds draw.

**Cause.** A host offers its disks again as soon as it has promised. Another coordinator collected those offers while B was making the ledger, and got promises for a higher number.
It abandoned its opening, since some hosts had joined B's. But a promise can't be taken back.

**Fix.** A host neither proposes nor hears another proposal while it sees its coordinator at work, and for two seconds after the ledger is made.

**Test.** The fault `kill_most_members` of tests/sim/launchers.
