# A `.tsv` file that fits its tabs is split at blanks, and its columns shift

**How it showed.** The names `RA J2000`, `V`, `Full name` stand above `12 30 45.1`, `5.5`, `Vega`, between tabs. Both
lines happen to have five words, so the file is split at blanks, and `V` is 45.1, with exit code 0.
With `RA (J2000)` and `Dec (J2000)` above `12 30.5` and `+10 20`, it is refused for having a name
twice. The build before 7ab2d013 reads both rightly.

In both builds, a `.txt` file with `# x y z bands` above `1.5 2.5 3.5 g,r` is split at its commas.
That leaves no number, and its first row becomes the names.

**Cause.** Names between blanks won even where names between tabs fitted, and commas won over blanks even if they left no number.

**Fix.** Where both have names and numbers, only the extension decides. A reading without numbers loses to one that parts some.

**Test.** `test_each_field_keeps_its_value` in tests/python/test_text_tables.py.

**Cost.** `id<tab>x y z` above `7<tab>1 2 3` is refused, except in a .tsv file.

**Found by** an independent check of the fixes.
