# A loss between the passes of `make_all` applied one twice

**Found by** an independent check of derived arrays.

**How it showed.** `make_all` copied in one phase, and scaled by 10 in the next. After a kill between them the records
were 100.

**Cause.** The remake gave the array its last values, and the second pass ran on top.

**Fix.** Such a remake records in its commit that the recipe is unsettled. Once `make_all` has returned, the next phase
begins with a remake of all parts, which settles it. The mark is in the store, so a replacement worker and a resume see
it too. The tree codes, which write each point once, set `has_one_pass`.

**Test.** `test_a_loss_between_two_passes_applies_neither_twice` in tests/cluster/test_derived.py. The bug's own script
set `must_match`, which no longer compiles. Without that word it passes.

**Cost.** One or two more makings after such a loss. Commits have new optional fields, which older stores simply lack.

**What remains.** A pass that hands half-made values to other work, such as a reduction, can see the last ones. The
recipe can't give half-made values, and the library can't tell them from finished ones.
tests/known_bugs/reduction-in-make-all-sees-finished-records shows it. The fix is a second copy until `make_all` has returned, which
needs a new state in the layout, the commit and the checkpoints, and was not tried. To refuse such a pass instead would also stop a last
pass that rightly counts finished records, and no resume could get past it.
