# A job that was refused with "Nothing was changed" had rebuilt the ledger of an older version's store

**How it showed.** ac2ff59 was stopped in a run. This version's `--rebuild-ledger --resume` said to finish it with that version, which then refused the ledger's format.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The launcher made the new ledger, and only its workers asked whether they may take up the run.

**Fix.** If the disks' run has no recorded command, `plan_rebuild` asks that before anything is written.

**Test.** `Rebuild.AJobThatMayNotTakeUpAnOlderVersionsRunMakesNoLedger`. By hand, on one host and on three, ac2ff59 finished its run after the refusal.

**Cost.** An older version's disks don't tell whether their run has finished. So on several hosts, a rebuild whose program is `ls` or `verify` now needs `--start-over`,
as other programs did already. On one host, a rebuild without `--resume` still goes ahead, and closes the store to the older version.

**Independent check.** After a refused `--rebuild-ledger --resume` on two hosts and on three, and a refused `--rebuild-ledger` on three, ac2ff59 finished its run with the right answer.
With one of three disks wiped, `--rebuild-ledger --resume-changed` gave the right answer after such a refusal.
