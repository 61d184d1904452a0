# A job whose rank 0 was killed after the last barrier did not finish by itself

**How it showed.** Every launcher failed, and advised `--resume`. Seed 49000 of the inside check met that.

**Cause.** The other workers had left, so a replacement had no job to join. A replay had been ruled out, since it repeats the lines that a program appends to a file.

**Fix.** [All workers replay the end](../end-of-a-run.md). Programs must make it repeatable, as they had to before the barrier, or give `--max-restarts 0`.

**Test.** `all_hosts_replay_the_end` and `replays_count_against_max_restarts` in tests/python/test_run_end.py.

**Cost.** One more start of all workers, after such a loss.
