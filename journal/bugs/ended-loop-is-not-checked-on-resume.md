# A `Job::for_each` that had ended was skipped, though it now had more items

**How it showed.** A loop over 200 files ended, and the job stopped later. Resumed with 300 files, it skipped the loop and exited
with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Only `describe` knows the count. A replay did not call it, because it may read arrays, which have changed since.

**Fix.** The loop's first save records the count, and whether any worker's `describe` has used an array's contents, contributed or
changed the catalogue. If none has, a replay calls `describe` before it skips the loop, and refuses another count. Existing programs
need no change. A count that comes from arrays follows from the saved phases, and is not checked. Python has no such loop: its
`phase.share` is inside a phase, which a replay does not run.

**Test.** `test_a_loop_that_has_ended_is_not_skipped_with_another_number_of_items` in tests/cluster/test_long_loops.py.

**Cost.** A replay calls `describe` once more, outside a phase, and ignores an exception from it. A replacement worker is refused
too if the count has changed under a running job. Reads in `describe` take the slow path. A loop that ac2ff59 saved is not checked.

**Independent check.** `knn`, `fof`, `match` and `nbody` were each stopped and resumed about 20 times, with more workers and other
threads and caches. No count was refused. A count that comes both from arrays and from outside the store is still not checked. The
contents that `describe` read are gone by then, and on later ones a right program may get another count. That case, and Python's, are now
[saved-loop-is-skipped-with-another-count](saved-loop-is-skipped-with-another-count.md). Small reads have since been kept: [loop-described-by-an-array-is-not-checked.md](loop-described-by-an-array-is-not-checked.md).
