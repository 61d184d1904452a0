# A report replaced the input

**How it showed.** `knn stars.npy -o out.npy --report stars.npy` exited with 0, and the catalogue was gone.

**Cause.** The launcher wrote its report to any path.

**Fix.** A launcher can't know a program's files, so a report replaces only an empty file or a report. That is checked at the start, and again at the end, when the job's output may have taken the name. It covers `report -o`.

**Cost.** Another HTML file is not replaced either.

**Test.** `test_a_report_replaces_only_a_report` in tests/cluster/test_folders.py.

**Found by** an independent check of the science commands.
