# A program that kept its rank over a loss, and asked for it again, got no replay of its end

**How it showed.** The program asked for its rank at its start, and named its file by that. At its end it asked again, only to print. After a loss it exited with 0, and the file of one rank was missing.

**Cause.** The library remembered only the last answer, and took a new question to mean that the old answer was no longer used.

**Fix.** Every answer that was given outside phases counts ([told_ranks.h](../../src/api/told_ranks.h)).

**Test.** `test_a_kept_rank_is_not_hidden_by_a_later_question` in tests/python/test_run_end.py, and `COUNTS_ONLY_THE_LAST_ANSWER` in ending.pml.

**Cost.** A right program that asks at its start and again at its end is replayed after a loss, and prints its lines twice. If it has asked for both rank and size before the loss, it fails, and needs `--resume`.
