# A run that went on from a CSV output took the first input's `vx`, `vy`, `vz` for its velocities

**How it showed.** A run with `--velocity 0` copied those columns to its output. The next run started from the new
positions and the old velocities, with exit 0.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** CSV spells the output's velocity as `velocity_0`, `velocity_1` and `velocity_2`, and those names were looked
for after `vx`.

**Fix.** They are looked for right after `velocity`, so every format of output has the same meaning.

**Test.** `test_a_run_from_a_csv_output_takes_its_velocities_and_not_the_copied_ones` in
tests/cluster/test_long_runs.py.

**Cost.** Any table with both sets of columns now has its velocities taken from `velocity_0` and so on. The command's
first line names them.

**Independent check.** With other names and cases for the input's velocities and positions, runs from CSV and FITS
outputs began with the energies that the first run ended with.
