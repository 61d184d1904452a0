# A partial output was open to others for a moment

**How it showed.** By reading. An output that replaces a private file was made with the umask's permissions, and got the old ones only then. Whoever opened it in between could read it later.

**Cause.** Each format made its own file. CFITSIO even insists on a new one.

**Fix.** `create_like` makes the file private, and widens it afterwards. The formats write into that file, and CFITSIO makes its header in memory. A umask would not do, since a default ACL overrides it.

**Test.** `test_what_replaces_a_private_file_is_private_from_its_creation` in tests/cluster/test_whole_outputs.py, which makes every `chmod` do nothing.

**Cost.** None.

**Found by** an independent check of the permissions.
