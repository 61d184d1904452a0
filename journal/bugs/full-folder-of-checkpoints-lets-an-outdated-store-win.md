# An outdated store still won if the folder of checkpoints had been full

**Found by** an independent check of [the fix that added `latest-store`](outdated-store-wins-over-late-hosts-that-it-once-listed.md).

**How it showed.** The later job could not replace that file, and only warned. The old note stayed, so the old store opened without its late rack, and repeated saved steps.

**Cause.** To replace a file takes room.

**Fix.** If that fails, the launcher overwrites the note in place, or else empties it. With an empty note, every store waits for all listed hosts.

**Other ways.** To fail the job would break the rule that a job runs on while its checkpoints fail. To remove the note would look like a folder of 0.2.0.

**Test.** `a_job_notes_its_store_in_a_full_folder_of_checkpoints` in tests/cluster/test_taken_folders.py.

**Cost.** After such a job, the next may need `--new` if a listed host is down.
