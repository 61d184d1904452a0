# Hosts that were restarted beside paused ones began the program again

**How it showed.** Two of three hosts crashed and got the job's command again while the third was paused. They began a new run on the half-finished
arrays, and twenty steps that each add 1 gave 28, with exit code 0. With `--resume` the paused hosts were turned away when they woke.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The view change took a job for dead if none of its workers registered in time. It then replaced the run, and retired the job's launches.

**Fix.** The ledger and the disks record the run of the last commit, with its command and how it ended, and `ledger/record/runs.h` decides from that.
On several hosts, a launcher of an unfinished run's command that has no `--resume` waits for a worker of the job. If none comes, or if every host has
a new launcher, it ends and prints both choices. A `--resume` keeps the silent launches of its run.

**Test.** `Runs.HostsThatComeBackBesidePausedOnesGoOnWithThem` in the simulator, whose oracle now checks that each phase is committed once, by workers
of one command. `test_hosts_that_come_back_wait_for_a_paused_one` and `test_hosts_that_all_come_back_are_given_the_choice` in
`tests/cluster/test_runs.py`.

**Cost.** On several hosts it takes the new option `--start-over` to begin the same command anew after a stop or a crash. The ledger's record, the
registrations and the disks' metadata have new fields.

**Independent check.** The bug still showed if the job's command had `--start-over`: six steps gave 9. If the unfinished run was begun with that
option, it now counts again only once every listed host has given it (the case `start over` of the same test). So to start over twice without a dead
host, leave that out of `--hosts`. SIGINT, SIGTERM and SIGHUP to every process left the run unfinished, as they should, and the command that is
printed after a plain `--rebuild-ledger` worked. A run that the older version stopped is resumed rightly, but it has no command, so a start without
`--resume` still begins it anew. Hosts that come back after the job's end are an open bug.
