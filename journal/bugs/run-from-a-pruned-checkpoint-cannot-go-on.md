# A run was refused once its `--from` checkpoint was pruned

**Found by** an independent check of resumes and restores.

**How it showed.** Its store was whole, and needed nothing from there.

**Cause.** The launcher read the source for its block size. The bug's script had begun to pass only because its checkpoint was no longer pruned.

**Fix.** The launcher takes the size from the folder's last checkpoint, and does without a source if it has data. The workers need the source only for an empty store, and refuse it then.

**Test.** `a_branch_goes_on_although_its_source_is_gone` in tests/cluster/test_run_outcomes.py.

**Cost.** A mistyped earlier epoch is now refused by the workers, and leaves an empty store.
