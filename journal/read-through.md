# Reading the whole tree

**Problem.** The code had been written in parts, side by side, and the last 11,000 lines for speed. Nobody had read it
as a newcomer would. So each folder was read from first line to last, at 02d3e74, by someone who had not written it.

## How we knew that a split changed nothing

The simulator is deterministic, and adds up every counter of every worker. A change that only moves code must leave all
those totals as they were, and each split below the API did, over 600 or 1,000 seeds. That is much stricter than passing. The hit
path's machine code was compared too, and the main job's digests. Its time is in [baseline.md](baseline.md).

| Knew too much | Now beside it |
|---|---|
| `Worker`, `Term` | `Router`, `Verdicts`, `Operation`; `SyncSteps` |
| `Admission` | `Registration`, `Latecomer` |
| `Writer`, `Arbiter` | `Drafts`, `ExtentWrites`; `ExtentCase` |
| `Access`, `Fetcher` | `ArrayShape`, `ReadAhead`; `Routes` |
| `ShadowStore` | `ManifestRecorder` |
| `LedgerTie` | `LedgerSearch` and `duty_under`, which decide and do no I/O |
| 45 files at the top of `trees/` | Folders that depend one way; only the interface is left at the top, and installed |

There was less to delete than we had expected. Linking with `--gc-sections` found a handful of functions that only tests
used. Of fifty pairs of similar passages about seven were real, most of them in tests. Claims and the piece log had each
built a place to spill to, and now share `SpillArea`; the benchmarks had two sets of instruments.

## Bugs that reading found

| Bug | Why no test had seen it |
|---|---|
| Beyond 256 MiB of saved results, a worker with an empty disk stopped every member that it asked (sync.md) | No test saved that much |
| Replays of one recorded greeting could take all of a worker's descriptors | Strangers had only sent noise |
| 400 hosts waited for a ledger that all had heard of and none had (ledger.md) | It takes a first host that comes from another store |
| The exchange that puts output back in order never indexed its directory, so each reader scanned all of it | It is only slow, and only at size |
| The piece log never reused the numbers of its spilled blocks | It grows slowly, and only within an epoch |
| `Chunks::count` was 0 for a huge chunk; `bench mixed` spun on an empty array; `-n -1` meant 2^64 - 1 | Nobody had tried |
| The script that replays a seed passed if the simulator printed nothing; a directed simulation passed if its fault never struck | Tests of tests |

The [check from outside](outside-check.md), which read no code at all, found more wrong answers than the reading did.

An independent review of the whole change then found that two tests had been eased on the way, and put them back: one
of exact replay had been dropped as redundant, and a new fault test had been replaced after it found a real bug. It also
found four faults in the new fixes themselves.

## Left as it is, and why

- **`View` holds loads, prefetches and what it shows to peers.** Taking the prefetcher out needs a call upward, or one
  more wake-up for each load.
- **The two `pack.h`** looked like twins. One has float64 queries with sorted lists, the other float32 cells with Taylor series.
- **`Finally`** could be `absl::Cleanup`, at the price of touching 19 files to save twelve lines.
- **`tests/promises/faults.py`** is long, but the order of its faults defines what a seed means.
- **The promise client's range locks** resemble another test's. A checker should not share code with what it checks.
- **A restart reads both manifests whole,** and with 180 MB of saved results peaks at 590 MB. Reading only one would add a rare
  path to crash recovery.
- **A replacement worker fails the job** if the program has meanwhile removed an output file that an earlier phase wrote. That is the
  price of not reporting, on `--resume`, a file that is gone.
- **Asio looks names up on one thread,** so one slow name delays other dials.
