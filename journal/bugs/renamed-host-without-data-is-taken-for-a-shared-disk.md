# A renamed host without data was taken for one on a shared disk

A host's launcher was stopped before a worker had started. The host then swapped its address with another listed one, and was refused with the wrong advice `--shared-disk`.

**Cause.** `take_folder_of_former_name` renames only a folder that has workers' data, while `check_disk_is_own` refused any listed host's folder that has had a launcher.

**Fix.** Such a folder counts only if it has data, is locked, or lies on a network, where another host's lock may not show. If two hosts do share the disk, the later one to start still finds the other's lock.

**Test.** `test_a_host_without_data_may_take_the_name_of_another` in tests/cluster/test_own_troubles.py.
