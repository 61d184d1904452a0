# A job used a `--dir` that another user had made

**How it showed.** Another user made the folder first, with mode 777. Through links in it the launcher overwrote a
file in the owner's home, and the other user got the private key of the job's etcd.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Any folder that existed was accepted, and files were opened through links.

**Fix.** `check_is_private` refuses a store's folder that another user owns or can write to, or in which another
user owns an entry with one of the store's names. Each folder and link on the way to it must belong to the user or
to root, and must be sticky if others can write to it. That is checked again if the folder is replaced under a
running job, and for temporary stores too. `write_file` always makes a new file, with `O_EXCL`.

**Test.** `tests/cluster/test_folders.py`: `test_a_folder_that_others_can_write_to_is_refused` and
`test_what_another_user_has_put_in_the_way_is_refused`. `Files.NothingIsWrittenThroughALink`.

**Cost.** A `--dir` or `TMPDIR` below a colleague's folder, or below one that a group can write to, is refused, and
so is `/tmp` itself. Another user can still keep a job from starting, by taking its folder's name first.

**Independent check.** A store below a lab's shared folder, which had worked, was refused, and the only remedy in place was to take the lab's write
permission away. `EPOCHARRAY_TRUST_PARENTS=1` now vouches for the folders above a store, and the message says so. The store's own folder is still checked
(`test_a_store_may_lie_below_a_shared_folder_if_that_is_meant`).

**A second check.** `Files.NothingIsWrittenThroughALink` fails once `write_file` truncates again.
