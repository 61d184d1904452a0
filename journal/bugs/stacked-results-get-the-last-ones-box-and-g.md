# Stacked results got the last one's box and G

**Found by** an independent check of the inputs.

**How it showed.** astropy's `vstack` of a periodic result and an open one was searched as the last of them, and `nbody` took the last one's G for all rows.

**Cause.** `vstack` keeps the last table's header. Only the softening had [lines in `HISTORY`](stacked-kinds-get-the-last-ones-softening.md), which `vstack` joins.

**Fix.** The box and G have such lines too. If they differ, a call asks for `box` or `open`, and for `G`, as it does after `np.concatenate`.

**Test.** `test_a_stack_of_results_has_only_the_box_and_g_that_they_share` in tests/python/test_containers.py.

**Cost.** Two more lines in `HISTORY`. The lines have numbers alone, since one unit has many spellings. So a stack of one box in two units needs `box`, and equal numbers in different units pass, as do outputs of older versions.
