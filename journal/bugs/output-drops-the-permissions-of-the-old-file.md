# An output that replaced a file of mode 0600 had mode 0644

**How it showed.** Results that a user had made private became readable by everybody when the command was run again.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** An output is a new file that is renamed over the old one, so it had the default mode and group.

**Fix.** The partial file takes the mode and the group of the file that it will replace before any row is written. Its
owner may write it until it is finished. Access control lists are not copied.

**Test.** `test_an_output_has_the_permissions_of_the_file_that_it_replaces` in tests/cluster/test_whole_outputs.py.

**Cost.** None.

**Independent check.** Modes and groups were kept in every format, and through a link. But if the user could not give
the file the old group, the old group's rights went to the user's own. That group now gets only what everybody had:
`test_an_output_that_cannot_take_the_old_group_gives_its_own_no_more_than_others`.
