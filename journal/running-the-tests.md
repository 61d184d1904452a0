# Running the tests

One after another, the release build's 254 cluster tests took 1,104 s on 32 shared cores, with three
more presets still to come. Most of them wait for timeouts and use two to four cores.

Filling the machine was not tried: many fault tests take two to five seconds of silence for a
failure, and their limits are not ours to change. So nothing is compiled while tests run, one suite
runs at a time, and pytest-xdist starts one test for every five cores. Three tests run with nothing
beside them: the two crowds, and the one that starves its own workers and allows no abort. Those
that listen on loopback's default ports share one queue.

| Seconds | 32 cores, shared with other work | 2 cores |
| --- | --- | --- |
| Release: CTest | 46 | 175 |
| Release: pytest | 250, and 58 alone | 1,098 |
| ASan and UBSan: CTest, pytest | 78, 46 | 199, 191 |
| TSan: CTest, pytest | 81, 50 | 225, 256 |
| All suites, without compiling | 625 | not run in one piece |

For pytest on 2 cores, nine runners were each confined to a pair of cores, and the figure is the sum
of the tests' times. No test failed in either column.

On a small machine the compiler costs more than any suite: about 19 minutes of one core for ASan, 12 for TSan
and 5 for the fuzzers, with part of each already in ccache. So the sanitizers' builds leave out the
directed simulations, which they never ran, and TSan's leaves out the simulated jobs altogether.

## Back toward 15 minutes

With more tree codes the whole had grown to 24 minutes on 32 cores, most of them with the machine idle. Seconds, from logs of runs on a shared host:

| Step, each after the other | Seconds | What set its length |
|---|---|---|
| Building four presets | 274 | |
| Release: CTest | 148 | One program, `sim_directed_test` |
| Release: pytest, outside check, alone | 350 to 550, 30, 46 | Six tests at a time, which mostly wait |
| ASan: CTest, pytest | 460, 97 | One program, `gravity_test` |
| TSan: CTest, pytest | 135, 137 | One program, `trees_test` |

| Option | |
|---|---|
| Fewer points or cases under the sanitizers | Loses coverage. Not done. |
| More fault tests at once | They would starve each other, and their limits are not ours to change. Not done. |
| **Shards** | A long GoogleTest program is several tests for CTest. |
| **Work in the background** | The simulators, the models and the numerical tests read no clock, so no load can fail them. They and the later builds now run during the fault tests, on half of the cores at `nice 19`. |

That leaves in series only the first build and the tests that read a clock. By the figures above those add up to about 900 s. **This is an estimate:** we did
not time the new order on a quiet machine. It gives up the rule that nothing is compiled during fault tests. That makes their load heavier and never lighter,
and the four that need the whole machine still run last, alone. A machine of fewer than 16 cores does everything in series, as before.

## Clang

GCC 12 miscompiles coroutines in three known ways, and the kernels use compiler extensions, so a second compiler is worth having. Clang 16 refused one
function of the mesh's kernel, which returned a vector from outside its instruction set. We could have made one sanitizer's build Clang's at no cost. But GCC's
ASan is what can catch GCC's miscompilations, and the TSan build leaves out the simulators and gravity. So `make test` builds with Clang, optimized, only the tests that read no clock.

The whole suite ran once under Clang, on a host with a load of about 100: 829 passed and 4 failed. Three failed for a change to the launchers, and under GCC too.
The fourth found a worker 48.5 MiB beyond its cache, where 48 are allowed. GCC's build came to 46.6 and 47.6 in two runs, and Clang's to 48.0 and 50.1.

## A flaky test

`test_a_third_host_whose_learner_failed...[paused]` failed in one full run of four, and then in 7 of
48 copies run 24 at a time (with a shorter wait). In each of the seven the member had been replaced, but the launcher had
not said so: it did only when etcd's call succeeded, and a removal can take effect although the call
fails. It now also says so when it finds the member gone, and 48 of 48 pass. The test is unchanged.
