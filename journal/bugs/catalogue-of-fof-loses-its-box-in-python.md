# The catalogue of ea.fof had no box

**How it showed.** Its centres had 5,748 pairs in place of 8,282, unless it was a QTable or a file.

**Found by** an independent check of the inputs.

**Cause.** A structured result kept its header only if it had a `position` or `Coordinates`.

**Fix.** It also keeps it with a `centre`. To keep it for every result was tried, and changed the type of the results of `knn`, which have no points.

**Test.** `test_the_catalogue_of_fof_keeps_its_box` in tests/python/test_containers.py.

**Cost.** None.
