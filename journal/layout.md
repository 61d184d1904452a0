# A layout that shows the design

## The problem

An outside reading found the dependencies sound, but the tree hard to enter. `src/` had 28 folders side by side, and nothing in
its listing told the data path from the launcher or the tools. A newcomer would look in the wrong place: calls between workers were
in `membership/`, recovery was spread over four folders, and the steps of a sync were not in `sync/`. Generic passes, shuffles and
file formats lay in `trees/`. And the one shared library made a program that used only the array load HDF5, CFITSIO and all that
those need, although such programs often bring an HDF5 of their own.

## The layers

| Option | Judgement |
|---|---|
| Keep the flat list, and move only the misplaced files | The listing still says nothing. |
| Ten groups, with `commit/` and `recovery/` inside `cluster/` | Shortest. But both use the data path, which uses ownership and metadata. So `cluster/` and `data/` would include each other. |
| **Fifteen layers, each of which includes only lower ones** | Chosen. The rule is one sentence, and `tests/layers` checks it. |

Three moves were needed to make the layers hold:

- `SyncSteps` drives an `Attempt`, so `Attempt` went down from `worker/` to the top of `data/`. An interface between the two would have
  had one implementation, and would have handed out most of its parts.
- `Rounds` is used by `accumulate` as well as by the sync, and went to `rpc/`. What its rounds carry went to `cluster/collectives/`. `DurableState` is used by recovery as well as by the commit,
  and went to `cluster/metadata/`.
- The ledger was in five places. Its record, its back ends and the launchers' decisions about it are now the three folders of `ledger/`. Only its
  interface (`io/`), the swap that commits (`commit/`) and the etcd process (`launcher/hosts/`) are elsewhere.

About forty small files went into the files that use them. One merge failed: `round_trip.cc` needs `<linux/tcp.h>`, which can't share
a file with Asio's `<netinet/tcp.h>`.

Two pieces of code existed more than once: the fold of a vector's lanes, and a direct-mapped cache of leaves. With one copy of each, gravity's
kernels compile to the same machine code. `knn` on one thread takes a median of 1.54 s of CPU against 1.48 s for k = 8, and 1.17 s against
1.21 s for k = 100, in five alternating runs on a busy host, which ranged from 1.34 to 1.92 s and from 1.16 to 1.36 s.

## The libraries

There are now four shared libraries: the array, dataflow, the file formats and the trees. Users still name one package, whose flags
have `--as-needed`, so build scripts need no change.

| A program that uses | Lines of `ldd` for its library, before | After |
|---|---|---|
| only the array | 54 | 18: the system's six, OpenSSL, liburing, ISA-L, fmt, Protocol Buffers and six small parts of Abseil |
| shuffles too | 54 | 21 |
| files or trees | 54 | 57 |

`tests/install` names the libraries, so that a new one is noticed.

We did not load the formats with `dlopen`, which would have made a missing library an error at the first use instead of at the start.
Python does get a second extension, `_science`, which it imports at the first use of a file or a tree. At first its errors all
came out as `RuntimeError`, because pybind11 keeps a table of translators for each extension.

## The words

[words.md](words.md) has the table. A script applied a map with a scope for each word, since most of the old words are also plain English, or
mean something else in another folder: an *image* is periodic in gravity, and a *holder* may hold a secret. The script reported every file in
which a new name was already taken, and those were read by hand, because a shadowed variable still compiles. It left string literals alone, which
kept the names of arrays and keys on disk. One format would have changed unnoticed: the description of a saved tree took its JSON keys from the names of
`Layout`'s members. It now lists its keys, and a tree that the old build had saved
gives the new build the same neighbours. Tests name counters in strings, and read a missing one as 0, so those strings were renamed too.

`judge` and `meet` were public, and a rule that still has those names no longer compiles. We preferred that to two names for one thing, as the
version is 0.1. The four headers that left the top of `trees/` are still installed there too.

## The log

The build required spdlog, and no file used it. We dropped it. A line of the log is one `write` without a lock, because it may be made on the event loop while the
program holds stdio's lock, and the launcher must print it above its progress bar. spdlog would have needed a sink of our own for each, and would have been one more
library for every program to load.

## What it cost the main job

Nothing that we can measure. These are alternating runs on two quiet hosts of 32 cores, all with right answers.

| Seconds | | | |
|---|---|---|---|
| Before the move and the renaming (e070cdd1) | 20.1 | 20.7 | 21.2 |
| After them (836386d8) | 20.9 | 20.4 | 21.9 |
| On the second host, 973ad02 | 27.4 | 33.2 | 36.0 |
| ... and 5f4cf095 | 21.0 | 25.6 | 25.9 |

## A newcomer's test

An engineer who had not seen the tree read only docs/architecture.md, chose five changes that its table did not list, and wrote
down where each would go. They then checked those guesses by reading the code. None of the changes was made.

| Change | The guess was | What it missed |
|---|---|---|
| Steal items from the same machine first | right | The code does that already, which the page did not say. |
| Limit the rate of repairs | right | |
| Encrypt the blocks on disk | partly right | `Store` is only an interface, and the page never named `ShadowStore`. The manifest holds data too. |
| Accumulate by bitwise OR | partly right | The page made accumulating sound like a property of an array, but it lasts one epoch. A phase's reductions share its `Reduce`. |
| Show the times of a sync's steps in the status | partly right | The page did not say how figures reach the launcher (`SyncObserver`, `Account`). |

So two were right, three partly right and none wrong, and the main folder was right each time. The sentences did worse than the
layout: the reader marked 53 places that needed two readings or used an undefined term. The page never said what epocharray is, did not
define sync, member or store, and had two diagrams of the launchers that the reader could not follow. The same engineer rewrote those
places, and replaced the diagrams by tables. 

A second engineer then did the same with the new page, and five other changes. The score was again two right, three partly right and none wrong.
Each time the folder was right, and what they missed was a class: `Routes` for the delay of a hedge, `Joiner` for the length of an exclusion, and the
list through which a setting reaches a worker. They marked eight sentences, which have been rewritten.
