# A resume misses a changed module if it finds it under another path

**Found by** an independent check of resumes.

**How it showed.** Both cases exit with 0 and 203, where the old module gives 5 and the new one 500.
- `another_folder`: a named run goes on from another working folder, which is allowed. The module
  is the same file, and was edited.
- `another_release`: the command is `python3 current/add.py`, and the link `current` now leads to
  a release with the same script and another module. Python resolves the link.
Promise: a run's inputs include "its own Python modules that it imports before it joins"
(docs/troubleshooting.md). Hosts with their copies in different folders should be alike; not run.

**Cause.** `add_modules` (src/launcher/link/command.cc) names a module by its path from the working
folder, and `differing_keys` ignores a file that only one side has. The module's name would do.

**Fix.** A module is compared under the name by which it is imported. Its path is only shown.

**Test.** `test_a_module_is_compared_wherever_it_is_found` in `tests/cluster/test_same_inputs.py`. The script that showed the bug passes too.

**Cost.** The ledger keeps up to 256 modules, in place of 64.
