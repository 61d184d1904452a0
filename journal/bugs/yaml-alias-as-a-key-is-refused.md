# An ECSV file is refused if its metadata have a YAML alias as a key

**Found by** an independent check, and kept as a known bug.

**How it showed.** astropy writes an alias when one tuple is both a value and a key in a table's `meta`. It reads the file back, but `import` refuses it.

**Cause.** PyYAML writes `*id001: 0.1`. YAML 1.2 allows a colon in an alias's name, so yaml-cpp looks for `id001:`.

**Fix.** A blank is put before that colon.

**Test.** `test_metadata_may_have_an_alias_as_a_key` in tests/python/test_text_tables.py.

**Cost.** None.
