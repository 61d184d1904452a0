# A replaced output was opened to the whole group

**Found by** an independent check of 0.2.0 with several local users.

**How it showed.** An output had the mode 600, and an ACL that let one colleague read it. The file that replaced it had the mode 640 and no ACL.

**Cause.** `take_permissions` copied only the mode. With an ACL, the mode's group bits are the ACL's mask.

**Fix.** It copies the ACL, of POSIX or of NFS 4, and removes an inherited one if the old file had none. If that fails, or the ACL would apply
to another group, only the owner gets rights. Clearing just the group's bits is not enough, since an entry may deny one user what everybody else has.
The same held without an ACL: if a file of mode 604 could not keep its group, that group's members became "others", and could read it.

**Tests.** `test_an_output_has_the_acl_of_the_file_that_it_replaces_and_not_its_folders` and the test after it, in tests/cluster/test_whole_outputs.py.

**Cost.** A few system calls for each output.

**What remains.** A partial file has the umask's permissions while its format creates it. Whoever opens it in that moment can read it later.
