# A worker that ran out of memory while it applied a commit ran the committed phase again

**How it showed.** Under a steady `ulimit -v`, the list of saved phases could not grow at step 64. The log said `rolling back`, but the epoch was committed, and the phase ran again on its own writes, 1,440 times in 100 s.
After a stop and a `--resume` without the limit, the job exited with 0 and printed 5014 where 4950 is right.

**Cause.** `DurableState::commit` moves the store, and then the metadata, to the new commit. `std::bad_alloc` between the two was taken for an ordinary abort. The store was then at the last commit, so nothing
mended the metadata, which lacked the phase.

**Fix.** Steps that can't be undone run in `finish_or_die`: the commit on a worker, its effect on the program's catalogue, and the store's rollback. If one throws, the process says so and stops, as after a crash. Its restart reads the
manifest. A disk that catches up now encodes the new metadata before it changes anything. Elsewhere `std::bad_alloc` aborts the epoch, as before.

**Test.** `test_a_commit_that_a_worker_has_no_memory_to_apply_is_not_made_twice` in `tests/cluster/test_limits.py`, which gave 70 for 66. By hand, jobs in which `operator new` failed at random
were resumed until they ended. All gave the right answer, and passed `verify`.

**Cost.** Such a worker uses up one of its `--max-restarts`.

**Independent check.** The test fails without the fix. In 323 jobs of one to three workers, with phases or with a loop of their own, one call of `operator new` failed: each of the first 44 large ones in turn, or any at random. None hung or gave a wrong answer.
About half ended with the error, and those with phases were then resumed to the right answer.

**Found by** an independent check of the core.
