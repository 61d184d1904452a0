# An array of weights brought in the reference's WEIGHT

**How it showed.** `ea.pairs` counted 400 with the weights as an array, and 40 with their name.

**Found by** an independent check of the inputs.

**Cause.** The array became a column `weight`, and the reference uses its column of the same name.

**Fix.** Beside a reference the array gets a name that no table has. If the reference has a `weight`, the call is refused, since some users will have meant it.

**Test.** `test_an_array_of_weights_names_no_column_of_the_reference` in tests/python/test_containers.py.

**Cost.** Those users must give `reference_weight`. A job of 0.2.0 that has made such a call can't be resumed without `--start-over`, since the column's name is part of the task.
