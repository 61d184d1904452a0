# Hosts that were brought back after their job had finished ran the program again

**How it showed.** All hosts crashed after the job's last barrier, while the program was writing its results. They were brought back with the job's
command, and ran it again on the finished arrays. Six steps that each add 1 gave 12, with exit code 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A finished run was always begun anew, because running a command twice is allowed. The ledger can't know whether the program reached its end.

**Fix.** Each launcher notes what became of its launches (`launcher/link/starts.h`), and the record keeps those of the job that finished the run.
If some of the starting hosts were cut short in that job, and none succeeded, they are treated like the hosts of an unfinished run: they wait, and are given both choices.

**Test.** `test_hosts_that_crash_after_the_last_barrier_are_given_the_choice` in `tests/cluster/test_runs.py`,
`Runs.HostsThatWereCutShortAfterTheLastBarrierDoNotRunTheProgramAgain` in the simulator, and `Runs.AFinishedRunIsStartedAnewUnlessItsHostsWereOnlyCutShort`.

**Cost.** If no host exited with 0 after the last barrier, or all lost their power within seconds of that, running the command again takes `--start-over`.
Format: 8 bytes for each host in the record and on the disks. A launcher with `--resume` now also writes and syncs one small file at its start.

**Independent check.** At fcb688c, three hosts were still refused after SIGTERM, a crash of rank 0 alone, a resume that crashed too, an earlier success, a refusal, `ls`, `verify`, an emptied disk and
a rebuilt ledger. Two ways did run the program again, and gave 12: coming back with a wrapper such as `nice`, and coming back after a job of `export`.
The first has been mended since, and the same case is now refused. So is [the second](hosts-brought-back-after-an-export-begin-again.md).
