# A column of redshifts was taken for distances

**How it showed.** With `--reference-sky ra,dec,redshift`, 0 of 500 galaxies matched themselves, with exit code 0.

**Found by** an independent check of the inputs.

**Cause.** A third sky column without a unit was a distance unless it was named like a parallax, and took the other input's unit.

**Fix.** Without a unit it must be named like a distance. A list of the names of redshifts would have failed for each one that it lacked. To ask for a unit always would refuse `ra,dec,distance` from a CSV file, which was read rightly.

**Test.** `test_a_third_sky_column_needs_a_unit_or_the_name_of_a_distance` in tests/cluster/test_descriptions.py.

**Cost.** Plain distances under another name need `--units`, also in a tree that was saved before.
