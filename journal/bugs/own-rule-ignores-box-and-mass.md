# A rule of one's own lost a snapshot's box and masses

**How it showed.** With the tutorial's lines, `tree.space` was open for a periodic snapshot, and every mass was 1.

**Found by** an independent check, which used the product as its users would.

**Cause.** `PointDecoder` ignored masses by default, and used the header's box only after `set_space`.

**Fix.** Both are read by default. Masses and velocities that are unclear or bad are NaN. A refusal would stop rules that use only positions, and 1 would look like an answer. The examples measure through `tree.space`.

**Test.** tests/unit/trees/point_decoder_test.cc, and `test_a_rule_of_ones_own_counts_pairs_in_the_headers_box` in tests/install/test_install.py.

**Cost.** A program that needs only positions reads two more columns, unless it passes `Dynamics::ignored`.
