# A run that 0.1.0 had stopped within an array output did not resume

**How it showed.** `ea.nbody` on bodies with an unused `Mass` was killed as it wrote an array. The resume was refused, since the rows now have `input_Mass` too.

**Cause.** Only a file could be given up and written anew.

**Fix.** So can an array. Its phases still run, since some may be saved, but they skip their work and save that they have. The destination is not touched until the second writing.
The first try finished the array with the old rows. That lost `Mass` for good where the output replaced its input.

**Test.** `test_an_array_that_was_begun_with_other_columns_is_written_anew` in tests/cluster/test_resumed_outputs.py. By hand, 0.1.0 was killed 14 times just before and while it filled the array, which in half of them replaced the input. Each resume wrote `input_Mass` and float64 velocities.

**Cost.** The bodies are collected twice.

**Found by** an independent check of an earlier fix, before any release had the fault.
