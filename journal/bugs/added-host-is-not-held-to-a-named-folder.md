# A host without a listing was not held to the run's folders

Class W. The program counted a folder's files at its start. Somebody added one while the job ran without `--checkpoint`, and a host was added, or came back with an empty disk. Its workers counted one more, and the job exited with 0.
The same held for a wiped host with its own copy of the folder at a resume, and for a host whose folder was empty or missing.

**Cause.** A run's listing is kept by each host that has worked for it, and beside the checkpoints. No verdict counted as a pass.

**Fix.** Each launcher passes on two digests of its listing, less the entries that the run has since made its own. They travel among those entries, in 34 bytes for each folder. One goes by stamps, for a shared folder, and one by bytes, for a copy.
A worker that joins saved work without a verdict asks its launcher and exits. The launcher leaves the run's own entries out of its listing, and starts the worker again if it then finds one of its digests among those of the others, within 4 s.
Otherwise that host fails with the advice `--may-differ`, and the job goes on.

| Option | Why not |
|---|---|
| The listing in the ledger | It can have 4 MB. |
| A digest in the job's record | It can't leave out an older file that the run rewrites later, such as its result. |
| To compare before the first join | A launcher learns its run's id only from a worker, and a late host starts before there is one. The second path would save one rollback for each added host. |

**Harmless refusals that remain.** Two hosts have each replaced another older file, a host has made over 4,096 entries, or only some hosts have the folder at all.

Tests: `test_an_added_host_is_held_to_a_shared_folder` and `test_a_wiped_host_is_held_to_its_copy` in tests/cluster/test_what_a_run_used.py.
