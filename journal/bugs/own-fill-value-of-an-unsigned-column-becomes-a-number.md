# What astropy had masked in an unsigned column of FITS was used as a number, if the user chose a small fill value

**How it showed.** A uint16 column of weights was written with `null=99`. `pairs` gave the masked row the weight 99, and
exited with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** astropy writes `TNULL = 99` for the value 99. By the standard, that stands for 99 + `TZERO`. And astropy copies
the `TNULL` of another program's file as it is, so in a table that it wrote either may be meant.

**Fix.** Such a column is refused when it is read, and by `nbody` before the first step if it is to be kept. The message
gives a value of our keyword `EPOCHARR` for each meaning. A table of astropy is told by its comment on `BITPIX`, which it
writes even over a given header. Other tables keep the standard's meaning.

**Test.** `test_a_null_that_astropy_and_the_standard_read_differently_is_refused` in tests/cluster/test_science.py.

**Cost.** Such a table needs that keyword even if nothing in it is masked.

**Independent check.** astropy's masked uint8 and uint16 columns with the default fill value, a column of bytes with `null=0`, and our exports of the former to FITS and HDF5 are all still read.
