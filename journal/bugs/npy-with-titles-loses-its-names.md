# Fields with titles lost their names

**How it showed.** `import` stored the columns of such a .npy file without names, and NumPy could not load their export.

**Found by** an independent check of the inputs.

**Cause.** A pair of title and name was taken for an empty string.

**Fix.** The second of the pair is the name. Anything else that is no string is refused.

**Test.** `test_fields_with_titles_keep_their_names` in tests/cluster/test_descriptions.py.

**Cost.** The titles are not kept.
