# `nbody` set all bodies at rest if it could not take the velocities as one column

**How it showed.** One black hole whose velocity was written as integers, or not at all, made a whole galaxy start at rest. So did
long doubles in HDF5, and an `NA` in a CSV file. A kind that `NumPart_Total` did not count was left out in silence.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The check for other columns that could be velocities or masses looked only at the columns of numbers that had survived
the reading.

**Fix.** Integers and floats of different kinds are joined as float64, and a value that would change by that is refused. Columns
of text, and whatever was left out, now count as candidates, unless they are named as ids or names. A snapshot of several kinds is
never taken to be at rest, which also holds after an import. A group with coordinates is a kind, whatever the header counts.

**Test.** `test_a_kind_that_was_added_by_hand_is_read_or_refused` in tests/cluster/test_snapshots.py, and
`test_no_default_is_taken_beside_what_could_not_be_read_as_numbers` in tests/cluster/test_science.py.

**Cost.** A table without masses or velocities that has other text than ids and names now needs `--mass 1` or `--velocity 0` for
`nbody`, and `fof` gives NaN for its groups' masses without that. A table with another column of numbers was treated so before.

**Independent check.** An HDF5 file with only positions and a group of attributes, such as `Config`, was newly refused.
Such a group no longer counts as left out: `test_a_group_of_settings_is_not_taken_for_velocities_or_masses`. Tables of
astropy with descriptions or masks still get the defaults.
