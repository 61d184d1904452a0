# A replay failed on an array that the program had dropped later

**How it showed.** A program that calls `sync` itself created `work` last, and dropped it in its second step. A replacement
worker, and every `--resume`, failed with "the store has no array 'work'".

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** After passing the last saved creation the replay jumped to the present catalogue, and only then opened the array by
name.

**Fix.** The handle is made from the creation itself. If the array has been dropped since, the handle says so when it is used, as
it does on the other workers.

**Test.** `test_each_step_counts_once_after_a_kill` and `test_each_step_counts_once_after_a_resume` in tests/python/test_setup.py,
with the program `drops_its_last_array`.

**Cost.** None.

**Independent check.** In 180 random programs, steps dropped and replaced the setup's arrays. No replay missed an array. But a few setups that
replace an array were [refused](setup-without-recover-is-replayed-on-a-later-store.md) for its later size.
