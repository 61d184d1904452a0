# At a prompt, a failed `derive` lost the attributes before it

**Found by** an independent check of the programs' interfaces.

**How it showed.** An array was converted to kpc, with its attribute. After a `derive` with a typo, the store had the
new values and the old unit.

**Cause.** `derive` committed the writes in a small phase without the attributes, which then shared the fate of the
making.

**Fix.** `derive` begins with `save_interactive_epoch`, as a phase does. That came with the other fixes of derived
arrays, without a test of its own.

**Test.** `test_a_failed_derive_at_a_prompt_keeps_what_came_before` in tests/python/test_half_done.py. It was written
after the fix.

**Cost.** One more commit.
