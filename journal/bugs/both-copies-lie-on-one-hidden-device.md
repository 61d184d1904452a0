# Hosts whose disks lay on one device kept both copies there

**How it showed.** Two hosts had a file system each, in two parts of one image. `verify` said that every block was on two machines. iSCSI or FUSE would have done the same.

**Cause.** A launcher looked only at the type of its file system.

**Fix.** It [looks at the devices beneath](../racks.md#devices), and at those of its workers' folders. One that may be shared needs `--rack` or `--shared-disk`.

**Test.** tests/cluster/test_media.py, and `Devices.*` in tests/unit/launcher/hosts, on a tree that is laid out like sysfs. No real iSCSI, Fibre Channel or NVMe fabric was tried.

**Cost.** A job on such devices needs one more option.
