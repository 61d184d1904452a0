# A wildcard was not in the order of ls -v

**How it showed.** `stars.csv` was read after `stars-2.csv`, so the ids of a result named other rows than the documents say.

**Found by** an independent check of the inputs.

**Cause.** `strverscmp` does not set the extension aside, and takes leading zeros for a fraction.

**Fix.** Names are sorted by a key that follows the rules of `ls -v`. A run whose first phase has saved the names in the old order keeps that order.

**Test.** `test_a_wildcard_has_the_order_of_ls` in tests/cluster/test_pieces.py. It compares some 250 random names with `ls` itself. The resume needs an old build, and was tried by hand.

**Cost.** The ids of such inputs differ from those in older results.
