# The units of yt's arrays were dropped

**How it showed.** `ea.fof` with positions in Mpc and a link of 200 kpc, both from unyt, linked at 200 Mpc. pint's units were dropped too, and so was a `timedelta64`'s.
Assignments, accumulators and reductions dropped even astropy's, so a sum could add kpc to Mpc.

**Cause.** Only astropy's `unit` was looked at, and only by the science calls. `np.asarray` drops any unit.

**Fix.** python/epocharray/_units.py finds the unit of every argument. The science calls convert it, and what can hold only numbers refuses it.
A unit of unyt or pint becomes astropy's of the same size, and no number changes, so a plain `link` is still in the points' unit. Going by names was rejected: yt's `h` is a number,
`code_length` has no namesake, and unyt's `Msun` differs from astropy's by 3e-6. Scales are passed with all their digits; `str(unit)` keeps six.

**Test.** `test_lengths_are_converted`, `test_what_can_hold_only_numbers_refuses_a_unit` and their neighbours in tests/python/test_libraries.py. Stand-ins play the arrays of swiftsimio and pynbody.

**Cost.** A call with units of unyt or pint needs astropy.

**Found by** trying the product as its users would.

**Independent check.** Positions in `Mpc/h` and `code_length`, mixed with pint's and astropy's units, gave the groups, pairs and orbits of plain numbers. Their scales survived HDF5, FITS, CSV and .npy outputs;
astropy itself reads such a scale in FITS as an unknown unit. Without astropy, plain numbers work and units are refused. Two faults are mended: `job.parameter` took 3 kpc and 3 Mpc of unyt for the same value, and
[a FITS output dropped the `µ` of a kept column](fits-output-drops-the-micro-of-a-unit.md).
The one changed test, of the spelling of units, is as strict.
