# Units and headers: read a file as its author meant it, or refuse it

## The problem

We reduced every file to named columns of numbers, and said in one line of the documents that units and
headers were ignored. A trial with real kinds of files then got wrong science with exit code 0 in four ways:
velocities of 0 and masses of 1 for columns with other names, G = 1 for a snapshot in GADGET's units, open
boundaries for a periodic box, and radians read as degrees.

Looking for more of the kind found these, each now a test in `tests/cluster/test_science.py`: hour angles;
parts of a vector in different units; a reference in pc for queries in kpc; a parallax used as a distance;
`TNULL` used as a coordinate; blank fields of an ASCII table read as 0; masses of 1e-50 rounded to 0;
a wildcard that missed a file of a snapshot, or matched two times of a run; comoving coordinates; one file of a catalogue of haloes taken for all of it;
values that astropy had masked; a redshift `z` taken for the third of `X`, `Y`, `Z`; and `ra,dec,z` read as
x, y, z because `numpy.savetxt` had put the names in a comment.

Byte order, Fortran order, `TSCAL`, `TZERO` and `MassTable` were right already. So were cgs and SI
magnitudes: with 3,000 bodies of 2e38 in a cube of 3e21, the potential energy is within 2e-5 of a direct sum.

## Guess more, or refuse more?

A longer list of names would have mended the two reported files, and failed on the next. `m` is also a
magnitude. So the rule does not depend on the list: a default is taken only if no unused column of numbers
could have been meant, and the choice is always printed. The price is that a table of positions and magnitudes
needs `--mass 1`. The list grew only by names that mean nothing else (`vel`, `v_x`).

## Where the header goes

A refusal that `import` could launder would be worth little, so the header travels with the rows.

| In a store | Why not, or why |
|---|---|
| In the array's type | The type is compared when an array is opened, so `open<T>` would fail for a file with units. |
| A store attribute | It outlives its array: a new array of that name, in degrees, would be read as radians. |
| **An attribute that is dropped with its array** | Five lines in the catalogue. Users get the same for their own `ARRAY:KEY`. |

HDF5 and FITS have keywords. For `.npy` and CSV the choices were a second file, which gets lost in a copy, or a
comment. NumPy skips a comment in its header, but pandas and astropy stumble on one in CSV unless they are told.
So a comment is written only where the numbers would be misread without it, and `export` otherwise says what is lost.

## A parser of units of our own

WCSLIB and UDUNITS both parse units. But to both `Mpc/h` is a speed, since `h` is an hour, and that is the
commonest unit of length in our users' files. We need four kinds of quantity and some twenty names, so the
parser is small. Whatever it doesn't know converts only to itself, which ends in a refusal and never in a guess.
