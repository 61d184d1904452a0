# `epocharray run` changed a program's arguments that were in brackets

**How it showed.** `'[10,20,30]'` reached the program as three words, and `'[]'` vanished. A sum came out as 10 for 60, with exit code 0. `drop '[ab]'` dropped `ab`, and kept `a` and `b`.

**Found by** an independent check of the operator's tools.

**Cause.** CLI11 takes such a word for a list, in any option with a free number of values.

**Fix.** `add_words` defines the two such options so that CLI11 leaves their words alone.

**Test.** `test_the_program_gets_its_arguments_as_they_were_given` in `tests/cluster/test_launcher.py`.

**Cost.** A stopped run with such an argument now counts as another command.

**Independent check.** The test fails without the fix. Words in brackets arrived whole with and without `--`, options between and after the words were still read, and `drop '[A]'` dropped `A`.
