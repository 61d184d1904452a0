# Names with units in a comment became a plane

**How it showed.** Directions below `# ra [deg] dec [deg]`, `# columns: ra dec` or `# ra | dec` were searched as x and y.

**Cause.** The comment had more words than the table had columns, so those stayed unnamed, and were taken for a plane.

**Fix.** [Unnamed columns below a comment are not guessed](comment-below-the-names-turns-ra-and-dec-into-x-and-y.md). `## ra dec` now gives names.

**Test.** tests/cluster/test_ordinary_input.py: `test_unnamed_columns_below_a_comment_are_not_guessed`.

**Cost.** Nothing beyond the other fix's.

**Found by** an independent check of the readers of files.
