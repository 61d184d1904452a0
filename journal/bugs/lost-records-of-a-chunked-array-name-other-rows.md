# The lost records of a chunked array were named by other rows' numbers

**Found by** an independent check of the operator's tools.

**How it showed.** `drop --lost` gave up "records [24576, 32768)". The zeros were in rows 0 to 8191.

**Cause.** Such an array's records are its elements, chunk by chunk, and every message counted records.

**Fix.** Whatever names blocks goes through `rows_with` (`cluster/metadata/catalogue.h`): `verify`, `drop --lost`, a failed read, and a refused rebuild. They say "parts of rows [0, 8192)". In `verify --json` such a range is of rows, and has `in_part`.

**Test.** `the_lost_elements_of_a_chunked_array_are_named_by_their_rows` in tests/cluster/test_lost_records.py.

**Cost.** The range covers whole rows of chunks, and so more than was lost.
