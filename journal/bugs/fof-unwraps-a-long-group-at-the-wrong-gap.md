# `fof` gave a long group the wrong centre if the link was more than 1/64 of the box

**How it showed.** A slanting filament of 11 points covered 0.92 of the box and crossed a face. With `--link 0.1` its
centre came out at x = 0.497 instead of 0.77.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A group is unwrapped at its widest run of empty slabs. Slabs that a link spans counted as empty too, if the
link crossed a face or joined two fragments.

**Fix.** Each link that leaves a fragment marks the slabs between its two friends, and from there to the point that
stands for the other end. The marks travel with the subtotals, so a group has at most one gap along an axis.

**Test.** `test_the_centre_of_a_group_whose_gap_is_no_wider_than_its_links` in tests/cluster/test_searches.py.

**Cost.** A subtotal takes 24 bytes more, so a `fof` that an older version began can't be resumed.

**Independent check.** In 24 boxes with slanting filaments of 2 to 80,000 points and links of 0.008 to 0.3, every centre
that was compared was that of the unwrapped points. A `fof` that the older version began was resumed rightly or refused.
