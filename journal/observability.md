# Seeing a job without slowing it

An operator asks two kinds of question. *What is it doing now?* matters most when the job is stuck, so
the answer can't depend on the job's own messages getting through. *Where did the time go?* needs sums
over all workers for every epoch, and must outlast any one host.

## Which way the figures travel

| Way | For | Against |
|---|---|---|
| On the heartbeats, up the tree and down | Every launcher sees the whole job at once. | There is no tree during a recovery, and a paused parent hides its subtree: it goes blind just when it is wanted. More code on the lease's path. |
| Each worker tells its launcher, through the pipe that it has | No protocol at all. A paused worker shows as silence, and the others still speak. | A launcher sees only its host. A record for each epoch would be 1,000 lines to parse for one sync. |
| On the sync | Exact, and one sum however many workers there are. | Says nothing until the sync is over. |

The present state goes the second way and the history the third; the first was not built. The price is
that the bar on several hosts shows that host's share of the work, and that `status --hosts` has to
ask every launcher.

The sum comes back down with the commit, so one worker on each host passes it on, and any surviving
host can write the report. The protocol sees only `Witness`, a few calls whose results decide nothing.
The simulator's does nothing and sends no byte.

A launcher rewrites a file for `status --dir`. A socket would be fresher, by up to a second, but
says nothing once the launcher has gone, which is when one wants the report.

## What it costs

A hit is not touched. A call reads the clock only if it blocks, and a claim twice. A thread in each
worker takes the loop's lock four times a second, or once in two seconds from 400 workers up, and
skips its turn if the launcher has not read the last update, so a stopped launcher stops nobody.

f086720 against its parent, in alternating runs on 32 cores that were heavily loaded by other work.
Medians, with ranges. The wall times are too noisy to show a few percent; the CPU times are better.

| | runs of each | before | after |
|---|---|---|---|
| `bench job`, 8 workers of 32 MiB: seconds | 7 | 21.4 [12.3-31.1] | 21.6 [13.2-31.1] |
| CPU seconds of all processes, launcher and checks included | | 73.6 [72.2-79.0] | 72.1 [68.6-79.1] |
| memory beside the cache, MiB | | 39.6 [39.1-39.9] | 39.8 [39.5-40.0] |
| `bench write`, 512 MiB: CPU seconds | 4 | 4.24 [4.00-4.41] | 4.29 [4.27-4.35] |
| `bench sync`, 64 workers: p50, ms | 4 | 21.8 [14.3-33.9] | 19.5 [16.2-25.1] |
| CPU seconds | | 16.7 [15.2-20.8] | 18.8 [15.0-21.4] |
| bytes on the busiest link | | 138 | 187 [186-190] |

An account of 1,000 workers with hours and terabytes in every field stays under 200 bytes each way.

## How it stays bounded

`History` keeps 200 spans of time, 200 names of phases, 64 stragglers, 10 blocks and 100 aborts. A full
timeline joins the two neighbours that are shortest together, so no time is lost and a long phase
keeps its column. A unit test puts 20,000 differently named epochs of 1,000 workers into it.

After 20,000 real syncs of 4 workers the status file had 11 kB. With 200 workers on one host it had
334 kB, nearly all of it their counters, and the launcher had used 0.18 s of CPU and 22 MB after about
three seconds. A real job of 1,000 workers was not measured.

## What was wrong at first

- **The account rode on the drain.** A test expected 2,097,152 bytes written and found 1,810,432: a
  worker that has drained still takes its peers' writes. It now rides on the prepare round. That
  round's reply is lost when a commit also admits a newcomer; such an epoch is then split by one
  worker's own figures, and its traffic is only that worker's.
- **The hottest block was missed** when each of its two holders had been asked only once, because each
  applied the threshold before the sum.
- **A host that was asked under two names** was counted twice.
- **A paused machine was not named** in the bar: the others were waiting for its blocks, so nobody had
  reached the sync. That showed only on a real terminal. A silent member now always counts as
  waited for.
- Prometheus's own linter refused names in `_ms` and `_ns`.

## What the figures don't say

"Computing" is what is left after the waits, so it includes threads that idle outside `for_each`. A
wait ends when the thread runs again, so on an overloaded host it includes the scheduler's delay.
The hottest block is the one that peers ask for most; hits are not counted by block, as that would
make threads write to shared lines. The time left assumes that items cost alike, and is too short in
a phase of several parts that was resumed halfway.

The Prometheus format is written by hand, in a dozen lines: all values come from one snapshot, so a
library's registry and second HTTP server would have had nothing to do. The report has no script, and
so can be mailed or opened anywhere.

## The latency of checkouts over time

A user wants the slowest 1% around a failure, for a program that times nothing itself. A checkout that waits already reads
the clock twice, so it now also adds one to a histogram; hits are taken from the cache's counter, and cost nothing more.
Slices of 4 s ride up the sync tree with the accounts, so that any one host has the whole job's. Through each worker's own
launcher they would be fresher, but afterwards somebody would have to collect a file from every host. Checkouts that an
abort ends are counted apart: they have waited out a timeout, and would hide everything else.
