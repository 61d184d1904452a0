# `--resume` took a changed file that the command names as `in=FILE`, or after `--log-file=LOG`

**How it showed.** `simulate in=params` was stopped, `params` was changed, and `--resume` went on without a word. So did `simulate --log-file=log params`.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Only a word that begins with a dash was split at `=`. And a word was taken for an output if the one before it began like an output's option, even if that had its value already.

**Fix.** `paths_in` splits every word, and an option that has its value takes no second one. `out=FILE` and `log=FILE` count as outputs.

**Test.** `test_an_input_may_follow_a_key_or_an_output` in `tests/cluster/test_runs.py`.

**Cost.** An output that follows another key, and that existed when the run began, needs the printed `--may-differ`.

**Independent check.** A resume went on after a change to the file in `env OUT=FILE`. It was refused for `env RESULT=FILE`, which is the cost above.
