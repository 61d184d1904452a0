# Other options of a program replaced a lost run's snapshots

**Found by** an independent check of the log of snapshots.

**How it showed.** The same command under `--checkpoint`, whose program read another `mass`, `velocity` or `box` from a file, replaced an earlier run's snapshots and exited with 0.

**Cause.** `start_of` guessed whether a run repeats a lost one, from a list of options that was short for the second time.

**Fix.** The guess no longer lets anything be replaced. Another run's snapshot gives way only to the same contents, by the checksums of the whole file. `start_of` only decides whether a run is refused at once, or at its first snapshot that differs.
The first try refused every repeat in HDF5, whose datasets recorded when they were made. Our HDF5 outputs now record no times.

**Test.** `a_program_with_other_options_spares_a_lost_runs_snapshots` and `a_snapshot_in_gadgets_layout_has_the_same_bytes_each_time` in tests/cluster/test_spared_files.py.

**Cost.** A repeat whose bytes differ, as after an upgrade, stops until the files are moved or `--overwrite` is given.
