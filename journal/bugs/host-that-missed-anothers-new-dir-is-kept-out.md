# A host that had missed another's new --dir was kept out

**How it showed.** A host that was away while another got an empty `--dir` did not start while that one's old folder was still there.

**Cause.** Launchers searched each other's paths for a second folder of the store, and guessed from one that they ran on a copy.

**Fix.** The search is deleted. Copies no longer share a ledger, and an old folder is set aside and never erased ([opening.md](../opening.md)).

**Test.** `test_a_job_on_parts_of_a_fresh_copy_and_its_original_leaves_the_other_parts_a_store` in tests/cluster/test_other_stores.py
