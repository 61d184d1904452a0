# A second `verify` read the kernel's cache, and passed a corrupt copy

**How it showed.** A block rotted on the medium between two runs of `verify`. The second exited with 0, and `--repair` mended nothing.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** `StoreInspector` read through `std::ifstream`. The first run filled the page cache, and nothing emptied it, since workers go past
it.

**Fix.** It drops each file's cached pages and reads with O_DIRECT, as workers do. Either alone would not do: pages that are dirty or mapped
stay, and some file systems ignore the flag.

**Test.** `InspectorReadsTheMediumAndNotTheCache` in tests/unit/storage/store/real_files_test.cc, which counts the bytes that come from the
device.

**Cost.** `verify` and a lone host's `export` read one block at a time from each disk, without the kernel's read-ahead, and so are slower. A
cache that is not the kernel's, such as that of ZFS, may still answer.

**Independent check.** On ext4 one bit was flipped in the device's image while another process kept the `blocks` files mapped. `verify` found it, and
`--repair` mended it.
