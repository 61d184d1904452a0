# Another program ended a stopped run

**Found by** an independent check of the default settings.

**How it showed.** A program counted a stopped run's values into a new array. It warned, and exited with 0. The run could never go on, and its array stayed half changed.

**Cause.** A user's unnamed program under a launcher was the one kind of job that did not spare the saved run. Its first write replaced the run.

**Fix.** Every job asks `why_not_to_commit` as it joins, and may then only read, export and search. A reader's phases commit nothing.
A reader that calls `sync` itself still commits as a guest, since only phases can go unsaved. Always sparing the run, as was first suggested, would have refused those.

A wrong guess: we deleted the test for earlier edits in `allow_scratch`, since no write now comes before the guard. But the edits of a program's setup are checked only when they are made,
and an existing test showed a drop passing for a search's own. A guest that syncs needs the same test.

**Test.** `another_program_may_only_read_beside_a_run` in tests/cluster/test_run_outcomes.py. In test_runs.py, the test that a reader goes on to replace the run now checks that it is refused.

**Cost.** A reader beside a stopped run saves no phases, so its own `--resume` runs them again. The test of that resume no longer asks that they be skipped.
