# A dict of datasets or stored arrays lost their box

**How it showed.** `{"position": group["Coordinates"]}` was searched in open space, and the dataset alone in its box.

**Found by** an independent check of the fixes for tables, before their release.

**Cause.** Only the unit and null were taken from a column's header.

**Fix.** A table without a header takes the box of its columns of positions. The method `take` keeps the header too.
`np.ma.masked_invalid` still loses it. A masked array would carry it through all arithmetic, which is worse.

**Test.** `test_a_dict_or_a_view_of_datasets_has_the_box_of_its_positions` in tests/python/test_containers.py.

**Cost.** None.
