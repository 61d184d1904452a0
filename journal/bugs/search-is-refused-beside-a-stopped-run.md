# A search was refused beside a stopped run

**How it showed.** With an `nbody` stopped in a store, `knn` on a saved tree of that store ended with `this job would replace an unfinished run`. The only way on was to give up the run, or to export the points.
Version 0.1 had made the search, and lost the run.

**Cause.** A search needs scratch arrays, whose blocks only a commit publishes, and the store had room for the saved phases of one run.

**Fix.** Such a search is a *guest*. Its commits are marked, and the mark does two things. The ledger keeps its saved run. The metadata applies the commit to a second, inner Metadata, which has the guest's phases and its view of the catalogue.
The store's own catalogue gets only the guest's arrays, as `_search.NAME`, so they are placed, repaired and rebuilt like any others. The next commit of another job drops them and the inner Metadata.

Three things would otherwise have reached the stopped run:
- A search first drops old arrays of its own names, and the run may be a search too. So a guest's drop of an older array only hides it from the guest.
- Array ids are in the saved phases, and a guest uses some up. The run's replay learns that as it learns of `epocharray drop`.
- A program may count its steps by `job.epoch`. For the run, that now leaves out its guests' commits.

A Python program may have exported before it searches, in phases that nobody saved. Its first commit as a guest carries those, so that a replacement finds all phases in one list.

**Options not taken.** None of these was built.
- To suspend the run, let the search be the saved run, and swap back at its end. A search that is abandoned never swaps back, so every rule about resuming, and the rebuild of a ledger, would have had to know two runs.
- To run the search on a temporary store, and read the input from the first. That copies the input, can't use a saved tree, and needs two ledgers on several hosts.
- A prefix for scratch names, given by the searches. Each future scratch array would have to remember it, and the names are in the saved phases of old runs.
- To keep a search's result in the store for good. The run might later create an array of that name, and find it filled.

**Test.** tests/cluster/test_guests.py, and `MetadataTest.AGuestsArraysAreItsOwnAndGoWithTheRunsNextCommit`.

**Cost.** A guest that is stopped begins again, since the ledger does not remember it. A guest's commit ends a job that was only silent, as a `drop` does, so that job needs `--resume`.
What an abandoned guest has left takes room until the run's first commit. A guest's Array in Python lasts only as long as its job.

**Found by** the check that stores of version 0.1 still work.

**Independent check.** It found three faults, which are mended. Each has a test in tests/cluster/test_guests.py.
- A search with the run's own `-o` removed the run's partial file, so the resume failed. So did `export`. The tags of such jobs' partial files now begin with a mark, and they remove only files that have it (`Job::spares_saved_run`).
  To remove none would have left a file behind for each killed export. To refuse would have needed the run's output names, which the store does not know. The price is that an export no longer tidies up after an ordinary job that was abandoned.
  One in 4,096 of the files that 0.1.0 began has the mark by chance.
- A program could open what a guest had left, by its name. It could write to it and was told that the phase was saved, but that very commit dropped the array. Only visits, such as `export` and `drop`, now find scratch by name.
- The drop of a guest's scratch took with it the attributes of a user's array that was also called `_search.NAME`.

These gave right answers, and a right resume afterwards: the crash, lost disk, pause and isolation of one of three pretend hosts while a search wrote its output; a worker that was paused across a guest's first commit;
writes, edits and attributes after a search in Python, which were refused; a resumed program that counts by `job.epoch` and then loses a worker; and `--back-to-epoch` to two of a search's commits, with a machine lost.
Each was run once, and only the paused worker became a test. Not tried: a full disk during a search, and faults on hosts at other moments.

`test_a_job_that_writes_replaces_a_stopped_run_only_if_that_is_asked_for` had to give up `knn`, which is no longer refused. That left it without a command that writes a file, so its check that a refusal leaves no output went too. It has that check again, with `nbody`.
