# An input that was copied to each host made the checkpoints useless

**Found by** an independent check of earlier leads.

**How it showed.** Each allocation copied the initial conditions to its hosts' disks. The second was refused: "ics.hdf5 has changed".

**Cause.** A worker's stamp of the files, which includes their ctime, had to be among the saved ones, although the run had saved a digest of all bytes.

**Fix.** A worker whose stamp is unknown compares all bytes with that digest. An allocation of one host has only one copy, and so had no digest.
So a job with `--checkpoint` now always saves one, and its workers share that reading. Such a run also survives `touch`, `chmod` and a move to another file system.

**Test.** `goes_on_with_fresh_copies` and `so_does_one_whose_hosts_have_their_own_copies` in tests/cluster/test_changed_input.py. Both also change one byte.

**Cost.** With `--checkpoint` the whole input is read once more, also its unused columns. Each worker that meets a fresh copy reads all of it.
