# `nbody` went on from its own output with another softening

**How it showed.** A run from the output of `--softening 0.05` was not softened, and did not say so. From a snapshot whose header had 0.05, and which had been stepped with a Plummer kernel of 0.5, it used a spline of 0.05.

**Found by** an independent check, which used the product as its users would.

**Cause.** Outputs recorded G, the box and the time, but not the softening or the kernel. A snapshot's parameters were copied as they were.

**Fix.** The header has a `RunRecord`, and its kinds get the lengths that were used. A copied G is replaced. Copied attributes about softening are erased unless they are what the run used. Rewriting them was rejected: GADGET-4's classes can't hold every choice, and no code names a Plummer kernel. Outputs with different lengths that are joined, by a wildcard or by astropy, ask for `--softening`.

**Test.** `test_a_run_goes_on_from_an_output_with_its_forces`, `test_a_snapshot_keeps_no_softening_or_g_that_the_run_did_not_use` and `test_joined_outputs_with_other_softenings_get_none_of_them` in tests/cluster/test_recorded_forces.py.

**Cost.** A softened `--steps 0` gives a .csv file a comment too.

**Independent check.** Chains of three runs from files of GADGET-4, SWIFT, AREPO and GIZMO, through HDF5, .npy, FITS and CSV, agreed with unbroken runs to 5e-7 of the velocities,
also with another G, box, kernel or softening. So did chains through Python, pickle and astropy's files. It found that the record [overruled an edited header](record-overrules-an-edited-header.md),
and that [`np.concatenate` lost it](joined-bodies-lose-their-forces.md). What NumPy saves still has no record.
