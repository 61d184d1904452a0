# No program that used the installed tree library compiled

**How it showed.** `trees/tree.h: fatal error: dataflow/shuffle/runs.h: No such file or directory`. No release had this fault.

**Found by** an independent check, which compiled the tutorial's lines against an installed copy.

**Cause.** `DerivedPoints` holds `Runs`, and was defined in tree.h.

**Fix.** It has a header of its own, which is not installed.

**Test.** `test_the_installed_headers_need_nothing_else` in tests/install, which is older than the fault.
