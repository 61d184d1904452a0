# GADGET-4 could not read a snapshot that `nbody` had stepped

**How it showed.** Built with NTYPES=2, it stops at a header whose lists have another length. Ours had 6 entries.

**Found by** an independent check, which used the product as its users would.

**Cause.** The writer padded the lists to 6.

**Fix.** They keep the input's length.

**Test.** `test_the_headers_lists_keep_their_length` in tests/cluster/test_recorded_forces.py. It does not run GADGET-4.

**Cost.** None.

**Independent check.** The lists in an output of a real file of GADGET-4 have 2 entries. GADGET-4 itself was not run.
