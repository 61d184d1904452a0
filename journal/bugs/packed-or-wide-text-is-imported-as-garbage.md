# Text in UTF-16, or compressed under the name .csv, was imported as garbage

**How it showed.** `import` exited with 0, and stored columns of NUL bytes, or no rows. Larger files were refused for their number of fields.

**Cause.** Any bytes passed as text, and only the extension said that a file was gzipped.

**Fix.** Every byte of a text table must be UTF-8 other than NUL, by Boost's decoder: the head at the opening, and each chunk in the scan. That alone decides. A table of signatures only words the refusal, which has the command that converts the file, also for .npy, HDF5 and FITS. Gzip is known by its first two bytes, as in zlib.

Reading UTF-16 was rejected: workers cut a file at any newline byte, and would need a second way to do that. Passing Latin-1 on as bytes, as before, gave other text than the same table in UTF-8, and no byte says which encoding is meant.

**Test.** tests/python/test_encodings.py, which also runs each command that a refusal advises.

**Cost.** A file in Latin-1 must be converted, even if only a comment has such a byte. So must a CSV output whose text was not UTF-8 in its source. An import of 108 MB took 0.86 to 1.25 s of CPU, against 0.75 to 1.01 s before, in six alternating runs on a busy machine.
