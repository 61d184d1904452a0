# `drain` believed a folder that was left from another name

**Found by** an independent check of the operator's tools.

**How it showed.** A drained and wiped host was started, and turned away. Later it rejoined under the name of its other network. `drain` then exited with 0 at once, while the host held copies.

**Cause.** The launcher that was turned away left a folder with a grant and no data. `drain` preferred that folder, since it had the host's own name.

**Fix.** Of the folders whose names stand for this host, `drain` takes one that is in use, or else one with copies. A launcher that starts on a disk of its own also revokes the grants of all folders in its `--dir`,
which covers `--host OLD_NAME`, and names that `drain` can't look up.

**Cost.** On a shared disk, a `drain` whose own launcher has ended looks up the other folders' names.

**Test.** `test_a_folder_that_is_left_from_another_name_is_not_believed` in tests/cluster/test_drain.py.
