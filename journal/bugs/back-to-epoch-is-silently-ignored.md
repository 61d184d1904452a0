# Options were accepted and then ignored

**How it showed.** `export --back-to-epoch 3` on a sound store wrote the newest data, and exited with 0.

**Found by** trying the product as its users would. A pass over all commands' options then found more of the kind. In
`run --dir a -- epocharray drop x --dir b`, the array was dropped from `a`, and `--resume` or `--tls` in that place did nothing. `--reference-sky` and
its like without `--reference` gave a search of the input against itself. `--step-accuracy` did nothing beside `--dt`.

**Cause.** Each option was read on only one of its command's paths.

**Fix.** The other paths refuse it, and name it.

**Test.** tests/cluster/test_ignored_options.py.

**Cost.** A script that gave such an option must leave it out. `run` sees only its own command line, so it can't refuse what a shell script passes on.
