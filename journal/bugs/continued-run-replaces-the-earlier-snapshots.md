# A run that went on from an output replaced the earlier snapshots

**How it showed.** `nbody so-far.h5 --snapshot-every 10 -o run.h5` counted its steps from 0, replaced `run_000010.h5` of the run before, and exited with 0. `fof -o h.csv` likewise replaced the `h.groups.csv` of an output that had been renamed.

**Found by** an independent check of the science commands.

**Cause.** Only the input was protected from the names that a command makes up.

**Fix.** A task looks for those names in one phase before it begins (`check_names_are_free`). `nbody` refuses while a file or an array has the name of a snapshot that it may write, unless `--overwrite` is given.
With an end, the number of steps is not known, so every multiple of `--snapshot-every` counts. A resume looks for the names that only its new options lead to.
`fof` replaces a file of groups only together with the output that the user has named.

**Not chosen.** Without a phase, a replacement worker would find the run's own snapshots. A phase that throws can't be replayed by a program that catches the error.
Counting on from the input's step would not protect `--snapshot-at`, or a second run from the same input. Refusing every file of groups would stop a repeated `fof`, whose old groups mean nothing without the old output.

**Test.** tests/cluster/test_spared_files.py, and tests/python/test_spared_arrays.py.
The script of nbody-snapshot-overwrites-its-linked-input repeats a run to set its case up, so it now needs `--overwrite`. With that it holds.

**Cost.** One small phase for each `nbody` and `fof`. To repeat a run with snapshots under its name takes `--overwrite`.

**What remains.** A file that appears under such a name after the run has begun is replaced. So is the array `NAME.groups` of `ea.fof(job, ..., output="NAME")`, which counts as a part of that output.
