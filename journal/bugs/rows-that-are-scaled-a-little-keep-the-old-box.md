# Rows that were scaled a little kept their old box and unit

**Found by** an independent check of the programs' interfaces and inputs.

**How it showed.** After `rows["Coordinates"] /= 0.5`, the points were folded into the old box, and distances of 20 and 82 came out as 2.

**Cause.** The [first fix](rows-that-are-scaled-in-place-keep-the-old-box.md) guessed from where the points lay. No threshold can find a division by h.

**Fix.** That guess is deleted. An array now keeps 16 of its rows from the time that it got its header, and compares them at each call, cut, copy and join (python/epocharray/_samples.py).
A shift, a wrap, a mirror image and another order keep the box. Any other change of most rows makes a call ask for it. After an exact scaling it asks for the unit too.

**Test.** `test_only_shifted_or_reordered_rows_keep_their_box` and `test_points_that_were_scaled_in_place_need_their_unit` in tests/python/test_containers.py.

**Cost.** A few microseconds for each cut of such an array. Whoever displaces periodic points in place, as into redshift space, must now give `box`.

**Options not taken.** Hooks on assignment miss `x = rows["Coordinates"]; x /= h`, since a column is a plain view. To refuse only exact scalings would miss points that are centred, wrapped and then scaled.
