# `--dir ""` meant a temporary store, which was deleted

**How it showed.** With `--dir "$STORE"` and the variable unset, `import` said that it had stored the rows, exited
with 0, and left no store.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** An empty path stood for no `--dir`, while the commands checked only that the option was given.

**Fix.** Every command refuses an empty `--dir`, and asks whether a variable is unset.

**Test.** `tests/cluster/test_folders.py`: `test_an_empty_dir_is_refused`.

**Cost.** None.

**Independent check.** `--dir=` with an unset variable took the next word for the folder, so that `run --dir= -- PROGRAM` made a store named `--`. A
`--dir` that begins with `--` is now refused too (`test_the_next_option_is_not_taken_for_an_empty_dir`). Such a folder can be given as `./--NAME`.

**A second check.** `--dir -- true` and `--dir=--x` are refused, and `--dir ./--x` works. A short option is still taken for the folder. Its value is
then left over, which gave an error.
