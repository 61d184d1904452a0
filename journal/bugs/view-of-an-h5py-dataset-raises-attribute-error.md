# A view of an h5py dataset raised an AttributeError

**How it showed.** `ea.knn(dataset.astype("f4"))` failed, and so did a group with a broken link.

**Found by** an independent check of the fixes for tables, before their release.

**Cause.** Whatever came from h5py was taken for a dataset or a group.

**Fix.** A view is read through its dataset, with the description. A broken link is left out.

**Test.** `test_a_dict_or_a_view_of_datasets_has_the_box_of_its_positions` in tests/python/test_containers.py.

**Cost.** None.
