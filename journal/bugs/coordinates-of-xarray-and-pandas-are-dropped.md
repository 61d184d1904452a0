# An index of pandas or a coordinate of xarray was left out

**How it showed.** After `set_index("z")`, points that are 13 apart came out at 5.

**Found by** an independent check of the inputs.

**Cause.** Only `columns`, or the data variables, were taken.

**Fix.** Named levels of an index and the coordinates of the rows are columns, unless they are text or dates. A DataArray whose second axis is labelled with x, y and z, or ra and dec, is read by those labels.

**Test.** `test_an_index_or_a_coordinate_is_a_column` in tests/python/test_containers.py.

**Cost.** A named index of numbers now counts against a guess, as any column does: x and y beside it need `position`.
