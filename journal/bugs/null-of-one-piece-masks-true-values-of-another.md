# One file's null masked true values of the others

**How it showed.** A host that really was number 999999 was missing after `import 'part*.fits'`, since another piece had that `TNULL`.

**Found by** an independent check of the inputs.

**Cause.** The joined table took the null of any piece, and looked at no value.

**Fix.** If the pieces differ, a signed column gets the least number of its type as its null, and an unsigned one the first that a piece has. Each piece's missing values are converted to that. A true value that equals it is refused, as among a snapshot's kinds, with which it shares `join_null`.
Text files have a null only in our own comment, and are refused if they differ in it.

**Test.** `test_the_null_of_one_piece_is_a_true_value_in_another`, `test_a_true_value_that_would_be_the_joined_null_is_refused` in tests/cluster/test_pieces.py.

**Cost.** One more pass over such a column. Pieces with two different nulls are no longer refused.
