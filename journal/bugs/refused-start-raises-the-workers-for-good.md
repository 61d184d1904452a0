# A refused start with too many workers shut the store

**Found by** an independent check of openings.

**How it showed.** `--workers 4000` was refused for lack of descriptors. From then on so was every job without `--workers`, and `--workers 4` "would miss some of its data".

**Cause.** `shape.json` was written before any other check, and could only grow.

**Fix.** Further workers are on trial, which `launcher.growth` records. The next job forgets them, unless one of them has blocks, or their job has succeeded.
The first workers of a store, and those of its second machine, stay once they have joined, since a store that has had two machines never commits on one.

**Other ways.** To go by the folders alone, as suggested, would take a lost disk for a worker that never ran. To write the file after the checks misses a mistyped array, or too little memory.

**Test.** The first two tests of tests/cluster/test_taken_folders.py. `a_thousand_workers_start_from_a_low_soft_limit` now repeats the `--workers` of its killed job.

**Cost.** One small file during such a job. A failed job's `--workers` must be given again.
