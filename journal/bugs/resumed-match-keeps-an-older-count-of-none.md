# The resume of an older version's `match` lacked pairs on the radius, and exited with 0

**How it showed.** 5b1c8179 was killed after its count. The next version's `--resume` wrote 7,998,000 of 8,040,875 pairs, which was the older version's answer.

**Found by** an independent check of [the fix for such runs](resumed-match-aborts-on-an-older-count.md).

**Cause.** A part of the tree with a count of 0 was not searched again, so nothing was compared with that count.

**Fix.** Every part is searched, and so that run is refused like the others.

**Test.** The case `none` of `test_a_match_that_an_older_version_counted_otherwise_says_what_to_do` in tests/cluster/test_resumed_outputs.py.

**Cost.** Parts without any pair are searched twice, as all others are.

**Independent check.** With 5b1c8179 killed just after its count, the resume now ends with exit code 2, and `--start-over` writes all 8,040,875 pairs. Twenty-eight empty or sparse matches, nine of them with kills, were right by SciPy.
On 4 million points the time is within the noise. If the older version had also saved the search itself, a resume writes that version's answer, as with any saved phase. So such runs should begin again.
