# A missing integer of a snapshot's later kind became a number

**How it showed.** `PartType4/Level` had the `_FillValue` -99, and `PartType1/Level` had none. The import of the snapshot, and its exports, had -99 as a true value, with exit code 0.

**Cause.** A joined column took the first kind's null value, and copied the other kinds' values as they were.

**Fix.** It takes the first null value that any kind has, and each kind's missing values are changed to that. Beside a kind of floats they become NaN. A true value that equals the joined null is refused.

**Test.** `test_each_kind_keeps_its_missing_integers` in tests/cluster/test_snapshots.py.

**Cost.** A kind that uses another kind's null value without declaring it must declare it, or be read alone.

**Found by** an independent check of the clients' calls, by reading.

**Independent check.** Two kinds with different nulls kept their missing values, in either order of the bytes, with different widths, and with the largest uint64 for a null.
A null that the joined type can't hold exactly, such as netCDF's default for int64 beside floats, is refused with its row, although it is only missing.
