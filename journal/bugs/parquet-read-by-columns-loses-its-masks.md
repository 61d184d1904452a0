# Chosen columns of astropy's Parquet lost their masks

**How it showed.** The -999 under a mask counted as a weight.

**Found by** an independent check of the inputs.

**Cause.** The mask is a column of its own, which the user had not read. The header names it, but only its units were used.

**Fix.** Such a column gets a doubt. It is left out, and a refusal says why and what to read.

**Test.** The route "Arrow without a mask" of tests/python/test_one_answer.py.

**Cost.** None.
