# A job on a copy of a store took over a folder of the original

**How it showed.** Each host's script ran a trial on a copy, and then a job on the store. One launcher was killed in the trial, so its script went on early. Its folder of the original joined the trial, and was refilled with the copy's data.
On two hosts, the printed `--rebuild-ledger` then did the same to the other folder. With another command, the original's member of etcd took the copy's log, and the store's next job found no ledger. One mistyped `--dir` did the same, in either direction.

**Cause.** [Commits tell copies apart](folder-of-a-cloned-store-is-believed.md) only once both have made one. Until then, either passes for an old folder of the other.

**Fix.** A launcher with data tells each host that it asks its `--dir`. If the two differ, both look for a second folder of that ledger where the other's `--dir` points, also with the names that differ from host to host put in, [or such words of a name](copy-named-after-its-host-passes-for-an-old-disk.md).
If either finds one, the asker starts neither its member nor its workers, and says which folders these are. A rebuild is refused likewise. Both hosts look, because the script may have removed one host's copy.
A second folder does not count if the asker's disks record both hosts where they are now. So hosts that have worked together with different `--dir`s go on as before.

The launcher waits and does not fail at once, since the other host may be about to come to the same job.

**What it does not tell.** Folders that are swapped under one `--dir`, or whose paths fit no common pattern, [still look like a host that comes back with an old disk](copy-under-the-same-dir-passes-for-an-old-disk.md).

**Test.** In tests/cluster/test_other_stores.py: `test_a_host_comes_back_to_no_job_on_a_copy_of_its_folder` and `test_a_fresh_copy_and_its_original_start_no_job_together`.

**Cost.** After one host's folder is copied to another `--dir`, the old one must be moved away, with the printed command. That looks just like a mistyped `--dir`. A launcher's request and its status each have one more field.

**Found by** an independent check of the operator's tools.

**Independent check.** Its tests fail without it. On two to four hosts with different `--dir`s, jobs still ran on a store and on its copy in turn, with a moved folder, with an empty one beside the old one, and under long or odd names.
The only voter's original was kept out of a job on the copy. One sound case that worked before now waits: a host that was away while another got an empty `--dir`, and kept its old folder. It joins after the printed `mv`. That is [open](host-that-missed-anothers-new-dir-is-kept-out.md).
A rebuild whose first host is empty still mixed the two, which [is mended](empty-host-rebuilds-a-ledger-for-two-copies.md).
