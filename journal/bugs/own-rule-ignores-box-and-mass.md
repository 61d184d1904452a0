# A rule of one's own lost a snapshot's box and masses

**How it showed.** With the tutorial's lines, `tree.space` was open for a periodic snapshot, and every mass was 1.

**Found by** an independent check, which used the product as its users would.

**Cause.** `PointDecoder` ignored masses by default, and used the header's box only after `set_space`.

**Fix.** Both are read by default. Masses and velocities that are unclear or bad are NaN. A refusal would stop rules that use only positions, and 1 would look like an answer. The examples measure through `tree.space`.

**Test.** tests/unit/trees/point_decoder_test.cc, and `test_a_rule_of_ones_own_counts_pairs_in_the_headers_box` in tests/install/test_install.py.

**Cost.** A program that needs only positions reads two more columns, unless it passes `Dynamics::ignored`.

**Independent check.** A program with the default `PointDecoder` got the boxes and masses of real files of GADGET-4, SWIFT and AREPO, and NaN for masses in grams or in dex.
But the decoder now threw for a catalogue whose `velocity` is one number, or has mixed units, although the program used only positions. Such a column now gives NaN too, unless it was
named: see `AColumnThatOnlyHasTheNameOfVelocitiesOrMassesGivesNan` in tests/unit/trees/point_decoder_test.cc.
