# BOXSIZE in astropy's ECSV and HDF5 was ignored

**How it showed.** A FITS table has `BOXSIZE`. astropy saves it as ECSV or HDF5, and keeps that keyword. The commands then search the file in open space, without a word: `ea.pairs("box.ecsv", ...)` gives 9901, but `ea.pairs(Table.read("box.ecsv"), ...)` and the FITS file give 14207.

**Cause.** Of astropy's keywords only EPOCHARR was looked for, by a search in the text.

**Fix.** `AstropyDescription` reads both from the parsed YAML, or from the dataset's attributes. A BOXSIZE that is no number asks for `--box` or `--open`. See [../heads-of-text-tables.md](../heads-of-text-tables.md).

**Test.** `test_boxsize_stays_in_astropys_files` in tests/python/test_text_tables.py.

**Cost.** Such files are now periodic.

**Found by** an independent check of the readers of files.
