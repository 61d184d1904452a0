# Hosts that were brought back after an `export` ran their program again

**How it showed.** A job crashed, half way or after its last barrier. The operator ran a job of `export` to look at the arrays, and then brought the hosts back with the job's
command. The program began on the arrays as they were: six steps that each add 1 gave 9 or 12, with exit code 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A store remembered only the run that made its last commit, and `export` commits so that it can be resumed itself.

**Fix.** The run of an export carries the command, the state and the finishing launches of the run before it, and hands them on to further exports. A plain start of that command on several hosts
is judged by those, as it would be without the export, and is told to give `--start-over`. The disks have them too, so a rebuilt ledger asks the same. The commit of any other job forgets them,
since that job may have prepared the arrays for a new start.

The exported run still can't be resumed, as docs/operations.md says and the export warns. That would take two sets of saved phases in the metadata, and was not tried.
On one host a plain start begins, with or without an export.

**Test.** `test_hosts_that_come_back_after_exports_do_not_begin_again` in `tests/cluster/test_runs.py`.

**Cost.** On several hosts, a run that was cut short and then exported takes `--start-over` to begin again. Format: three optional fields, `Purpose.only_looks`, `Run.started_over` and `Run.exported`.
The last holds a command and 8 bytes for each host, in the record and on the disks.

**Independent check.** The program did not begin again with two of three hosts, with `--resume`, with `--resume-changed` or after it, or after exports that were repeated, resumed or given `--rebuild-ledger`.
After a success, also one that took a `--resume`, and one or two exports, the same command began with no option. An export that crashed half way was not tried.
One way still gave 9: a job that had `--start-over` itself, of which two of three hosts came back with that option after the export. A run now records that it started over, so these wait for
the third, as they do without an export. `test_some_hosts_of_a_run_that_started_over_do_not_repeat_that_after_an_export` fails without that.

The fix also refused a command that had run out of disk, after its operator had exported an array and dropped another to make room: `test_a_store_can_be_managed_after_others_have_filled_the_disks`
failed on three hosts. For a while a `drop` after the export therefore forgot the exported run. That left
[a wrong answer](hosts-brought-back-after-an-export-and-a-drop-begin-again.md), and was replaced.
