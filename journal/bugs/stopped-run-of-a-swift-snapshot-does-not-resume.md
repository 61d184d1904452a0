# A run that 0.1.0 had stopped on a snapshot of SWIFT did not resume

**How it showed.** The same command with `--resume` asked for `--kernel` or `--softening`, and no `--softening` gives the header's physical limit. If the run had stopped within a file, the workers then aborted with a broken invariant.

**Found by** an independent check of an earlier fix, before any release had the fault.

**Cause.** Doubts about the header were raised in resumed runs too. And the new output lacked `Softenings`, so its columns did not fit the begun file. Only a table with too few places was noticed, and no snapshot.

**Fix.** A run that has begun is not asked again, since its saved description refuses any other forces. A file that 0.1.0 began is given up and written anew, so it also gets float64 velocities and the record of the run. `Softenings` are kept as `input_Softenings`, so the rows of a begun array keep their size. That [did not hold for `Mass`](begun-array-with-an-unused-mass-does-not-resume.md).

**Test.** `test_a_run_that_has_begun_is_not_asked_again` and `test_another_codes_softenings_are_kept_under_another_name` in tests/cluster/test_recorded_forces.py. No test runs 0.1.0. By hand, it was killed 24 times as it wrote HDF5, .npy or CSV, and each resume wrote the right values.

**Cost.** One file is written twice. A run of 0.1.0 on a snapshot of GIZMO had no softening, which was wrong: its resume shows both descriptions, and needs `--softening 0`.
