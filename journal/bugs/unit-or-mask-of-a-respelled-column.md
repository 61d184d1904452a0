# ea.nbody changed the unit or the mask of a column that it only copies

**How it showed.** Beside positions in `Mpc/h`, kg per hour came back as `kg / littleh`. And `β.mask` became the mask of `α`.

**Found by** an independent check of the inputs.

**Cause.** An ambiguous `h` was guessed from the other columns. Both names were respelled to `__`.

**Fix.** The guess is deleted, so such a unit stays a text. A column that only its new spelling would make a mask gets `_` for its dot.

**Test.** `test_a_respelled_name_is_not_the_mask_of_another` in tests/cluster/test_descriptions.py. `test_the_table_shows_whether_h_is_an_hour_or_else_it_stays_a_text` in tests/python/test_notebook.py expected the guess, and now expects a text.

**Cost.** A copied column in `W h-2` must be given its unit before it can be converted.
