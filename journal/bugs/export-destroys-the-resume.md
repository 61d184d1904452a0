# Looking at a stopped run made it unfit to resume

**How it showed.** A program that adds 1 in place 30 times was stopped after step 10, and its array was exported. `--resume` was then refused, with the advice to leave that option out, which added 30 more.
A search on a stored array, an `import`, and a Python program that only ran a phase to read did the same, after a warning.

**Cause.** A store remembers the run that made its last commit, and every phase was a commit, also one that changed nothing.

**Fix.** A job that only reads commits nothing. Its phases end in barriers, and their results stay in the workers' memory (src/api/unsaved_phases.h), so it still survives the loss of a machine without starting again.
`export` is always such a job. Beside another command's unfinished run, so is a Python program that begins with one of our calls, and a program without a launcher. A write then fails, and names `--start-over`. Our own commands that write are refused at once.
The code that remembered a run behind an export, only to refuse its hosts, is deleted. Refusals that mention a new start now say that it finds the arrays as they are.

**Options not taken.**
- A second list of saved phases in the store, for the export. It would have kept `export --resume`. But a commit moves the epoch under a program with its own loop, ends a job that is only silent, and needs room on a full disk.
- The same guard for every program under `epocharray run`. It was built, and broke 24 tests of test_live_folders.py alone, which kill one program and go on with another, as the manual allows.
  Such a program still replaces the run with its first phase, after a warning, unless it has `--run`. `Client::choose_whether_to_commit` has the one condition.
- To begin the whole export again after each abort. On hundreds of machines a long export might never end.
- One barrier for each phase. Rank 0 could then rename the output and die before any other worker had the results, and the others would fail for a missing file.

**Test.** `test_looking_at_a_stopped_run_commits_nothing`, `test_a_job_that_writes_replaces_a_stopped_run_only_if_that_is_asked_for`, `test_a_job_that_only_reads_survives_the_loss_of_workers` and
`test_hosts_that_come_back_after_exports_do_not_begin_again` in tests/cluster/test_runs.py.

**Cost.** An export whose workers are all lost, or that is stopped, begins again. One of our commands needs `--start-over` to write beside an unfinished run.
A program that has failed of itself is guarded only against our own commands, since the user's next try often has other arguments.

**Found by** trying the product as its users would.

**Independent check.** Twelve commands were run beside a stopped run: directly, under `epocharray run`, behind `nice`, and with a name. Behind a wrapper, those that write [replaced the run](command-behind-a-wrapper-replaces-a-stopped-run.md), which is mended.
On three hosts, an export lost a worker, or a host was killed, paused or brought back, at the file's creation, a write or its rename. Each time the export succeeded, and the run was then resumed to the right answer. So were runs that 0.1.0 had stopped. No host's disk was destroyed during an export.
[A user's program that only looks](program-that-only-looks-replaces-a-stopped-run.md) was mended later. Letting its phases go unsaved until its first write was considered, and not built: hosts join only at commits, and whether a long loop has written before its first save is a race.
