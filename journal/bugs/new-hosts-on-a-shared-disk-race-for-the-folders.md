# Renamed hosts on a shared disk raced for the folders

**Found by** an independent check of openings.

**How it showed.** Twelve hosts with new names started at once. Now and then one began with an empty folder, or failed, and one of the store's folders was left lying.

**Cause.** A host listed `--dir`, and then looked into each entry. A folder that another host renamed in between was found under neither name, so this host counted its turn wrongly.

**Fix.** A choice counts only if the folders are the same after it (`launcher/hosts/former_names.h`). That needs no lock, which not every shared file system has.

**Test.** `a_new_host_keeps_its_turn_if_another_takes_a_folder_while_it_looks` in tests/cluster/test_taken_folders.py.

**Cost.** At least one more listing of `--dir` at each start.
