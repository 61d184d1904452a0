# GIZMO's softening and G, and SWIFT's background softening, were misread

**How it showed.** A snapshot of GIZMO ran unsoftened. One of a recent GIZMO ran with G = 6.67e-8 "from the header", where the header had 1. SWIFT's background particles got the fine particles' length.

**Found by** an independent check, which used the product as its users would.

**Cause.** The readers were written from the codes' documents. A name that they did not know counted as no softening, or as a G that follows from the units.

**Fix.** GIZMO's names are read. For the whole kind of fault, a softening or a G that a header mentions, but that is not understood or can't be reproduced, is a doubt, and `nbody` asks for the option. That includes SWIFT's kernel, which had been replaced by the spline without a word.

**Test.** `test_gizmos_softening_and_g_are_read`, `test_a_softening_that_cannot_be_reproduced_is_asked_for`, `test_a_kernel_that_nbody_lacks_is_not_replaced_unasked` and `test_a_g_under_an_unknown_name_is_asked_for` in tests/cluster/test_recorded_forces.py. On files that the codes wrote, the accelerations agree with GADGET-4's to 0.33% rms, and GIZMO's sphere has a potential energy of -0.305273, where a direct sum gives -0.30527.

**Cost.** A snapshot of SWIFT needs `--kernel spline`. GADGET-4 and AREPO have an older value of G than ours, lower by 7e-5, and their headers don't state it.

**Independent check.** The accelerations of GADGET-4's file (0.33% rms) and the energies of AREPO's and GIZMO's were as known. GIZMO's file does not say that its space is open,
so it needs `--open`. MUSIC's binary files are refused by their names. The new refusals and the dropped `Softenings` [broke runs that 0.1.0 had stopped](stopped-run-of-a-swift-snapshot-does-not-resume.md).
