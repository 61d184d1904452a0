# Columns such as RArad were read as degrees

**How it showed.** Stars that are 5.73 degrees apart came out at 0.1, under the names `RArad`, `RA/rad` or `ra.rad`.

**Found by** an independent check of the inputs.

**Cause.** A unit in a name was found only after `_`, a blank or a bracket.

**Fix.** Any sign separates it. Radians, hours, arcminutes and arcseconds need no sign, and radians may be any word of the name.

**Test.** `test_a_name_may_have_the_unit_of_an_angle` in tests/cluster/test_descriptions.py.

**Cost.** VizieR's copy of Hipparcos has degrees under `RArad`. If it has lost its units, it is now refused as out of range, and needs `--units`.
