# Light coincident bodies get a huge potential from a spline without softening

**How it showed.** A thousand bodies of mass 1e-15 start at one place in a Plummer sphere. `nbody --kernel spline
--softening 0 --forces` exits with 0, and gives them a potential of -6.7e10 in place of -0.77. In
other inputs, masses of 1e-10 were off by a factor of 1e13, and the accelerations were right.

**Cause.** `SplineDistance` made a tiny distance of 0, also where the spline has no length. For light bodies the sum was finite, and so was accepted.

**Fix.** Nothing is added to the distance where the length is 0. The sum is then not finite, as with Plummer's law, and is done again with care. That also holds for kinds.

**Test.** `test_light_coincident_bodies_ignore_each_other_under_a_spline_of_no_length` in tests/cluster/test_nbody_defaults.py.

**Cost.** One more instruction for each source of the spline. Not timed.

**Found by** an independent check of the clients.
