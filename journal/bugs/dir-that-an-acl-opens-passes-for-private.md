# A folder that an ACL opened passed for private

**How it showed.** After `setfacl -m u:bob:rwx project`, `--dir project` was accepted.

**Cause.** The group's bits were excused for a user's own group. With an ACL they are its mask.

**Fix.** They are excused only without an ACL. `chmod go-w` lowers the mask, so that advice works.

**Cost.** A folder whose mask allows writes is refused even if no entry of its ACL does.

**Test.** `test_a_folder_that_an_acl_opens_is_refused` in tests/cluster/test_other_users.py.

**Found by** an independent check of the default settings.
