# A copied column in kg/h came back in kg/littleh, if its unit was only text

**How it showed.** `ea.nbody` was given a FITS file with a column in kilograms per hour. In the table that it returned, that unit was over the Hubble parameter. So were `W h`, velocities in cm/h, and the forces of bodies whose velocities were in km/h.

**Cause.** In text, `h` was the Hubble parameter [with a few exceptions](counts-per-hour-from-a-file-get-the-hubble-parameter.md). One unit's text does not tell: `g/h` is a rate in one file, and a snapshot's mass in another.

**Fix.** The rest of the table is asked too. A position or a mass is never per hour, so an `h` there shows that the table uses the Hubble parameter, and it is read as before. So is a unit with parsecs, years, seconds, or the Sun's mass or luminosity.
In any other table a rate is per hour, as FITS and astropy define it, unless it is in cm, g or erg, as simulations are. What is left keeps its text as an unrecognized unit, which astropy refuses to convert. A velocity that is a length over `h` is per hour, and so are its forces.

**Test.** `test_the_table_shows_whether_h_is_an_hour_or_else_it_stays_a_text` and `test_velocities_per_hour_give_forces_per_hour` in tests/python/test_notebook.py.

**Cost.** If neither positions nor masses have `h`, a column in `g/h` or `W h-2` must be given its unit before it can be converted. A table that means the Hubble parameter in its positions, and an hour in `kg/h`, is still read in the first way throughout.

**Found by** an independent check of the earlier fix.

**Independent check.** The tests fail without the fix. 46 texts were converted by both versions, beside positions in four units. Beside positions with `h`, every unit that astropy knows is as before. Elsewhere, `AU/h`, `Jy/h` and `earthMass/h` are now per hour, as `kg/h` is.
