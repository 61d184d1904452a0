# A start that was refused after a power cut lost saved data

**How it showed.** The power failed on four hosts, in a commit N+1 that only one had recorded. A resume without that host was refused for a missing variable.
The right command on all four then found no copy of a tenth of an array that had been saved twenty commits before. No disk had failed.

**Found by** an independent check of openings, on pretend hosts with real power cuts.

**Cause.** The first opening undid N+1, and each worker dropped its prepare as soon as it read that. No disk had recorded the opening yet. So the second opening knew nothing of it, and chose N+1.

**Fix.** A disk keeps an undone prepare until the round after `catch_up`, when a quorum's disks have the opening. Recording an opening is a checkpoint of the manifest, which used to
forget the prepare. It now writes the prepare again, as the new log's first record, before the head that makes both valid. That prepare's delta holds the disk's former copy of the ledger.
So the commit keeps its name, and a disk that is later told to commit it is as if the abandoned opening had never reached it.

**Considered.** To drop the prepare in the same write that records the opening. The next opening would then always find a whole commit. But if it lacked the one host that had got so far, that host's disk
would count as empty, and a disk that failed during the repair would lose data.

**Test.** `NoDiskGivesUpACommitThatAnOpeningMayYetChoose` and `OneThatIsAbandonedLeavesTheUndoneCommitWhole` in tests/sim/directed/reopen_test.cc. After every event of the simulator, the first plans an opening
without each machine in turn, and wants the chosen commit on every disk. Both fail without the fix.

**A test was replaced.** `MayBeInterruptedAndRepeatedWithOtherHosts` wants to see both epochs chosen. It saw the earlier one only through this bug: all of its interruptions came before the first view change had ended,
and its operator answered a refusal by trying other hosts. It now allows no refusal, and also counts the same times from the end of that view change. Longer times alone, up to 60 ms, were a wrong guess.

**Cost.** The undone epoch's space is freed one round later. A delta has a new field, which is written only in that case.
