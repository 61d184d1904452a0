# Bodies that NumPy had joined lost their G, box and softening

**How it showed.** `ea.nbody(np.concatenate([a.bodies, b.bodies]))` ran unsoftened, with G = 1.

**Found by** an independent check of an earlier fix.

**Cause.** `np.concatenate` returns a plain array. The manual said so.

**Fix.** The joined array keeps what the headers of its parts agree on. If their softenings or Gs differ, a run asks for the option.

**Test.** `test_joined_bodies_keep_the_forces_that_they_share` in tests/python/test_notebook.py.

**Cost.** None.
