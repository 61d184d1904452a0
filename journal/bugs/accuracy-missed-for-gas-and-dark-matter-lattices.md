# `--accuracy` was missed 2 to 14 times over for two lattices

**How it showed.** Initial conditions with gas and dark matter, of 12^3, 24^3, 48^3 or 96^3 each, had a regular pattern of false forces. So had one lattice with tracers.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A lattice beats with a mesh whose cells are about 0.7 to 0.9 of its spacing. The mesh avoided that range, but took the spacing from the
count of all points, which for two lattices aims at that very range. Nothing measured the mesh's error.

**Fix.** If half of the points would fill a lattice, the mesh avoids the range for that spacing. And every mesh is measured on 256 points, against one that
leaves all waves that could beat to direct sums. If it misses, up to two finer ones are tried, and then multipoles. See [gravity-measured.md](../gravity-measured.md).

**Test.** `GasAndDarkMatterOnTwoLattices`, `AMeshThatBeats...` and `AMeshBesideAHeavyClump` in tests/unit/trees/gravity/accuracy_test.cc, and
`test_a_shared_mesh_that_beats...` in tests/cluster/test_periodic_gravity.py.

**Cost.** Each step makes its mesh twice, which is eight more phases in a large box. Two lattices may get a mesh of up to four cells a point, where they had one.
A stopped `nbody` of an earlier version in such a box has other phases, so finish it with that version.
Do that first: even a resume that is refused raises the ledger's format, and the earlier version then refuses the store too.

**Independent check.** 14 other lattices in a box, of up to 176,000 points, met their accuracy against Ewald's sums in NumPy; the worst had 0.96 of it, at 1e-5.
A run of 281,000 points that was killed at four moments resumed to the same bits. Of 19 runs that the earlier version had begun, 7 resumed rightly and 12 were refused.
