# A resumed program that calls `sync` itself saw the attributes of the run's start

**How it showed.** A program read its step from an attribute, and then opened its array. With `--resume` it got no attribute, but
the array of six steps, and took all ten steps again. The exit code was 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The replay showed the catalogue of the run's start until the saved creations had been passed, and then jumped to the
present without a word.

**Fix.** The first sync saves the program's setup with the run (src/worker/setup.h). A replay passes over those edits, and catches
up with the last commit as soon as the program asks for anything that has changed since. Showing the last commit from the first
line would be simpler, but `if "x" in job: drop` would then erase the run's own array, and a resize by a difference would be made
twice. Where an edit may be meant either once or for each step, the program gets a UsageError.

**Test.** `test_each_step_counts_once_after_a_resume` and `test_an_edit_that_may_be_meant_once_or_for_each_step_is_refused` in
tests/python/test_setup.py.

**Cost.** New optional fields in the metadata and in a sync's outcome. Older stores are read, but a run that an older build began
has no saved setup, and replays as it did.

**Independent check.** Stopped runs of the earlier build were resumed rightly. But a replay still told old sizes, and dropped
arrays that the steps had made: see replayed-setup-drops-the-runs-arrays.md. For one more case, see
step-that-begins-with-an-edit-is-passed-over.md.
