# A stopped `nbody` could not be resumed if its old output could not be finished

**How it showed.** Every `--resume` failed, with any `-o`, if the output's disk had filled, if the partial file had been
removed, or if a snapshot was moved just after it got its name. The bodies were in the store, and no command got them
out.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A resumed run must pass through the phases that it has saved. Those had fixed the partial file, and nothing
could end its writing except success.

**Fix.** A file can now be given up. Its remaining items then write nothing, and say so in the same commit, so every
worker and every later replay agrees that the file has holes. It is removed instead of named, and the next iteration of
the loop writes what is due under the present options. `nbody` gives a file up if the options have changed, or if it
went during a stop or an aborted rename. A worker that saw the file's creation still fails if it is missing, so a host
that lacks the folder can't cause endless tries.

**Test.** In tests/cluster/test_whole_outputs.py: `test_a_run_whose_output_does_not_fit_is_resumed_with_another`,
`test_a_snapshot_that_went_while_the_run_was_stopped_is_written_again` and
`test_a_snapshot_that_is_moved_as_its_worker_is_lost_does_not_end_the_run`.

**Cost.** Writing a file again takes one more pass over the forces. A run that is resumed with other options no longer
completes the file that it was writing under the old ones. A snapshot that is moved before its rename is saved is
written twice.

**Independent check.** Two kinds of resumed run were still refused, and are mended. One had been stopped while it tried
a new output, and came back with its former options or with no output: the trial now has an iteration of its own, with
the same phases for any options, which costs up to three syncs when options change. The other was a program that had
been stopped while it wrote a file, and came back with an array: the saved state now says which of the two its output
is. The tests are `test_a_run_that_is_stopped_while_it_tries_a_new_output_is_resumed_with_other_options` and
`test_a_program_that_is_stopped_while_it_writes_a_file_is_resumed_with_an_array`. Runs that were killed at random and
resumed with random outputs, some of them begun by the older version, ended with the same result.
