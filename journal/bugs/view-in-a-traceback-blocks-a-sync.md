# At a prompt, a view in the last traceback made the next sync fail

**How it showed.** A function failed inside `with x.read(...) as view`. The next `job.sync()` raised UsageError for a view that the
user could not reach. In ac2ff59, `job.loop` was also refused at a prompt once an attribute had been synced.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A prompt keeps the last exception, whose frames hold their variables. Only the callers' variables were rebound to copies.
The refusal of the loop was gone since attribute-before-first-phase-is-dropped.md, but had no test.

**Fix.** Views and their slices are also rebound in the frames of the prompt's last exception, of one that is being handled, and of
their causes. An AttributeError lets go of a view that it names.

**Test.** `test_at_a_prompt_a_view_in_the_last_traceback_blocks_no_sync` and `test_at_a_prompt_a_loop_may_follow_an_attribute` in
tests/python/test_setup.py.

**Cost.** None.

**Independent check.** The sync was still refused after seven of nine mistakes at a prompt, such as `np.sum(view, axis=3)`: NumPy's frames hold the view in a tuple, and a loop holds it in an
iterator or a record. If views remain, the frames that the exception has left now lose their variables, which a debugger will miss. `test_at_a_prompt_a_traceback_may_hold_a_view_in_any_form`
shows it. A view in the exception's own arguments, or in a generator's frame, may still refuse one sync. Nothing is lost, and the next one works.

**Independent check.** That change refused a sync that had worked: if a closure shared the view's variable, clearing the frame hid the variable before it got its copy. The copy now comes first.
`test_at_a_prompt_a_closure_of_a_function_that_raised_keeps_a_copy_of_its_view` shows it. Mistakes in NumPy, in a generator and in a phase were tried at Python's prompt and in IPython.

**Independent check.** No sync was refused after mistakes with a closure over a view or its slice, in an inner function, a comprehension, a generator, a class body, a handler or a phase, at Python's prompt
or in IPython. Only Python 3.11 was tried.
