# Options were accepted and then ignored

**How it showed.** `export --back-to-epoch 3` on a sound store wrote the newest data, and exited with 0.

**Found by** trying the product as its users would. A pass over all commands' options then found more of the kind. In
`run --dir a -- epocharray drop x --dir b`, the array was dropped from `a`, and `--resume` or `--tls` in that place did nothing. `--reference-sky` and
its like without `--reference` gave a search of the input against itself. `--step-accuracy` did nothing beside `--dt`.

**Cause.** Each option was read on only one of its command's paths.

**Fix.** The other paths refuse it, and name it.

**Test.** tests/cluster/test_ignored_options.py.

**Cost.** A script that gave such an option must leave it out. `run` sees only its own command line, so it can't refuse what a shell script passes on.

**Independent check.** The fix went too far. The last release documented that a command under `run` ignores the job's options, so scripts with `--workers` or `--cache`
there broke for no gain, and so did the commands of their stopped runs. Now only a contradiction is refused: another `--dir` or `--run`, or a `--tls` or kind of start that `run` lacks.
`--step-accuracy` is accepted beside `--dt` again. The test's case for that was replaced by one that compares the outputs with and without the harmless options.
