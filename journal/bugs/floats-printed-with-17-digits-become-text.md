# Floats that were printed with 17 digits became text

**How it showed.** A star cluster's positions in cm are saved with `%.17g`, the usual way to print a double exactly. Values between 2^53 and 1e17 then have no point or exponent, such as `87651234567890128`.
One of those makes text of its column. `knn` is refused with "column 'x' holds |S23, which can't be a position", which names no line and no remedy. A round `10000000000000000` beside `1.5` does it too.

**Cause.** Any integer above 2^53 was taken to be inexact as a double.

**Fix.** The evidence notes whether its significant bits fit. See [../heads-of-text-tables.md](../heads-of-text-tables.md).

**Test.** `test_each_field_keeps_its_value` in tests/python/test_text_tables.py.

**Cost.** None measured.

**Found by** an independent check of the readers of files.
