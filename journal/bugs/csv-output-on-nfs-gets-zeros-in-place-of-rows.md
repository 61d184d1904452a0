# A CSV output on NFS had zeros in place of rows

**Found by** an independent check of 0.2.0 on Linux's NFS server and clients, under QEMU.

**How it showed.** Three hosts wrote a .csv file, with no fault, and exited with 0. Up to 4 KiB were zeros wherever two hosts' chunks met.

**Cause.** The NFS client extends a write to the whole page, if it believes that it knows that page. It believes so for a page beyond the end that it
has seen, and for one that it has read. The later of two hosts then overwrote the other's rows. `FileWriter` had the same risk for the other formats.

**Fix.** `File::share_among_hosts` turns on direct I/O on NFS, which needs no alignment there and sends exactly the given bytes. Both writers call it.
On any other file system with such a habit, the [check before the rename](resume-publishes-a-partial-output-that-was-cut-short.md) refuses the file.

**Options that were dropped.** `O_DSYNC` everywhere would cost local disks a flush for each write. Whole pages for each host would need an exchange of every
column's edges between items.

**Test.** `test_a_write_on_nfs_leaves_the_rest_of_its_page_alone` in tests/cluster/test_whole_outputs.py, for all four formats. A preloaded library stands in for
the client, since real NFS takes minutes under QEMU.

**Cost.** On NFS each write waits for the server. That was not measured. Elsewhere there is one `fstatfs` for each item.
