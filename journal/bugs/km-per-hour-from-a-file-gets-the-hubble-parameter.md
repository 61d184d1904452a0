# A copied column in km/h came back in km/littleh, if its unit was only text

**How it showed.** `ea.nbody` was given a FITS file, or what `fits.getdata` returns. Its column in `km/h` came back over the Hubble parameter.

**Cause.** [A copied column gets the unit that it was given](respelled-column-gets-another-unit.md) only if that was one of astropy's. In text, every `h` beside another unit was the Hubble parameter.

**Fix.** Under metres, kilometres or an angle alone, `h` is an hour.

**Test.** `test_kilometres_per_hour_from_a_file_stay_that` in tests/python/test_notebook.py.

**Cost.** None. In any other text, such as `ct/h`, it is still the Hubble parameter.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. `km h-1` and `deg/h` are per hour too. The rest was [fixed later](rate-per-hour-from-a-file-gets-the-hubble-parameter.md).
