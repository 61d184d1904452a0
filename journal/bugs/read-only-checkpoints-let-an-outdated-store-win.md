# An outdated store still won if the folder of checkpoints had been read-only

**Found by** an independent check of [the fix for a full folder](full-folder-of-checkpoints-lets-an-outdated-store-win.md).

**How it showed.** A rack restored a checkpoint from a read-only folder, warned, and saved three steps. Later the old store opened without that rack, and repeated them.

**Cause.** The note went on naming the old store.

**Fix.** If the folder is read-only and its note names another store, the workers refuse before they join. A visit such as `ls` still runs.

**Other ways.** To fail the job when the write fails would come too late for its first commits.

**What it can't tell.** If the folder is writable at the start and every write to the note then fails, the job only warns.

**Test.** `only_a_visit_runs_on_a_store_that_is_not_noted` in tests/cluster/test_taken_folders.py.

**Cost.** Such a run needs a writable folder, or `--from`. It could not have taken its last checkpoint anyway.
