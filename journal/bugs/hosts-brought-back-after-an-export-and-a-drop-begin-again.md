# Hosts that were brought back after an `export` and a `drop` ran their program again

**How it showed.** A job crashed half way. The operator exported one array, dropped an unrelated one, and brought the hosts back with the job's command. Six steps that each add 1 gave 9, with exit code 0.

**Cause.** A `drop` forgot [the exported run](hosts-brought-back-after-an-export-begin-again.md). That was so that a `generate` which had found the disks full could start again, once an `export` and a `drop` had made room.

**Fix.** What makes that `generate` safe to start again is not the `drop`, but that it had changed nothing: it had saved one phase, with only a result in it. The record now says whether any commit of the saved run has changed
a record, an array or an attribute. An export forgets a run that has not, since a new start finds just what that run found. It remembers every other run, and a `drop` is a visit like `ls` again.

To forget every run that had ended with `OutOfDisk` would have been simpler. But that is the very run after which an operator exports and drops, and it would still have given 9.

**Test.** `test_nor_do_they_after_an_export_and_a_drop` in `tests/cluster/test_runs.py`, and `Runs.AnExportForgetsOnlyARunThatHasChangedNothing`.
`test_a_store_can_be_managed_after_others_have_filled_the_disks` passes unchanged.

**Cost.** On several hosts, a run that had changed the arrays, was cut short and was exported takes `--start-over` after a `drop` too. Format: one optional field, `LedgerRecord.has_run_changed_nothing`.
The disks don't have it, so after `--rebuild-ledger` every run counts as having changed something.

**Found by** an independent check of the earlier fix.

**Independent check.** The test in `test_runs.py` fails without it. After a crash, an export and a drop, three hosts refused the plain command, `--resume` and `--rebuild-ledger`.
A run was remembered whose only change was to one record of an existing array, by the last rank, between phases that changed nothing.
