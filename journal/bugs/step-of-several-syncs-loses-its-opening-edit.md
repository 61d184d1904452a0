# A first step of several syncs lost its opening resize or drop in a resume

**How it showed.** A program that calls `sync` itself began each step by growing an array, took two syncs for a step, and had no
`recover` before the first. Resumed after its first step, it took the second without that edit, and exited with 0. Another program's
setup cleared up after earlier runs, and one of its steps began with a drop. Its resume dropped what a step had saved.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Both make the calls, and leave the store, of a program that means something else. So no replay can be right for both. The
replay guessed: from the number of saved syncs in the first case, and from the edits that steps had begun with in the second.

**Fix.** The guesses and their counters are gone. Without a `recover` before the first step, a worker has a doubt whenever it passes
over a drop or resize of an array that exists, or edits one that steps have changed. A sync in which every worker has one is refused.

**Test.** In tests/python/test_setup.py, `test_a_step_of_two_syncs_is_refused_without_its_edit_until_recover_is_added`, and the
program `clears_up_and_begins_a_step_with_a_drop`. `test_each_step_counts_once_after_a_resume` now expects a refusal for three
programs, and then the same answer as before once they call `recover`.

**Cost.** Availability. A right program that calls `sync` itself, has no such `recover`, and whose setup or first step begins with
a drop or resize, such as `if "x" in job: job["x"].drop()`, fails when all its workers restart at once. Nothing is lost: it goes on
with that call added and `--resume`. A replacement still joins a running job. Programs of phases are not affected.

**Independent check.** 100 random programs of one sync a step were stopped, resumed, and lost a worker, each with and without `recover`. None gave
another answer than a plain run. With `recover` none was refused, and without it two in five were.
