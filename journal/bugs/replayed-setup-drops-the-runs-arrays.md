# A replayed setup dropped arrays that the run had saved, and told old sizes

**How it showed.** An independent check resumed programs that call `sync` themselves. One began by dropping every array that it
found, and lost the snapshots of its saved steps. One took its step from an array's size, and took its steps twice. Two began each
step by replacing an array, or by resizing two, and went on without that. All exited with 0.

**Found by** an independent check.

**Cause.** A replay that had caught up made every drop that the saved setup lacked. `size` did not count as a question to catch up
for. A second resize erased the doubt about the first, and there was none about an array that a step had replaced.

**Fix.** A replay passes over a drop or resize that comes before the end of the saved setup. It also passes over the drop of an
array that a step has created, unless the program has read where it stands. If such an edit may belong to a step, the first write
throws UsageError, unless `recover` has come before it. Asking for a size that steps have changed catches up.

**Test.** In tests/python/test_setup.py, the programs from `looks_and_extends_an_array_once` on, and
`test_an_edit_that_may_be_meant_once_or_for_each_step_is_refused`.

**Cost.** More programs are told to call `recover` before their first step. A setup that gives one array the first size of another,
which the steps then resize, must name that size itself. `RawArray::size` is no longer inline.

**Independent check.** Random programs found [a sibling](replay-makes-an-edit-that-the-setup-had-skipped.md), with wrong answers.
