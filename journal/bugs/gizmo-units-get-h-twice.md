# The units of a GIZMO snapshot got their factor of 1/h twice

**How it showed.** A comoving run had an H0 of 147 for 100, and `--length-unit Mpc/h` was wrong by a factor of h.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** GIZMO writes `UNIT_LENGTH_IN_CGS` and `UNIT_MASS_IN_CGS`, which its source defines as GADGET's units over
`HubbleParam`. We took them for GADGET's.

**Fix.** `CodeUnits` multiplies those two attributes by h.

**Test.** `test_the_units_of_gizmo_have_h_in_them_already` in tests/cluster/test_science.py. The file is made after GIZMO's
source, and not by GIZMO.

**Cost.** A GIZMO snapshot that was imported earlier has the wrong units in the store, and must be imported again.

**Independent check.** A header made after the same source gave the G and the unit of time of its GADGET twin, also
after `import` and in an output.
