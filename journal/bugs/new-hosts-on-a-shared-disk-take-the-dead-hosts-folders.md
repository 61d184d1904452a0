# Renamed hosts on a shared disk took the folders of lost ones

**Found by** an independent check of openings.

**How it showed.** A job had lost two of six hosts. Its next four hosts took the first four folders by name, and the store did not open.

**Cause.** The choice did not look at the folders' commits.

**Fix.** If there are more folders than hosts to take them, only the newest are handed out, by opening, epoch and generation. Those still go in the order of the names, so neighbours stay neighbours.

**Test.** `new_hosts_on_a_shared_disk_leave_the_folders_of_lost_ones` in tests/cluster/test_taken_folders.py.

**Cost.** In that case each new host reads the manifests of all the spare folders.
