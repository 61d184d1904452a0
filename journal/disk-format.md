# The disk format

## The problem

A worker must be back at its last commit after a power loss at any instant, and keep the epoch it
has prepared beside it until the ledger has spoken. Three sizes shape the answer. A worker stores up
to 400,000 blocks in a few bytes of memory each. Every worker writes a prepare record at every sync,
even an idle one, and 64 of them on one disk have 10 ms. And the job's metadata, kept on every disk,
can reach 10 MB, so no sync may rewrite it.

## What is on the disk

    blocks       two label pages (live-folders.md), then slots of whole pages, each with one block's image and no header; free pages may be holes
    manifest.0   head | checkpoint parts ... | log: prepare, seals, outcome, ...
    manifest.1   the same; the file whose head has the later epoch, or else the higher sequence number, is in use

Every record lies in a frame that starts on a 4 KiB page of its own (`src/storage/store/frame.cc`):

| bytes | field |
|---|---|
| 8 | `epcharr1` |
| 4 | CRC32C of all that follows, body included |
| 4 | format version |
| 8, 8 | length of the body; store id |
| 8 | salt, drawn at each checkpoint |
| 16 | generation and epoch of the commit that the store was at |
| 8 | the frame's own offset |
| | the body, a `Record` of `manifest.proto` |

A block's checksum lives in the manifest beside its slot number, and not with the block, so a write
that was lost or went astray is found as well as a flipped bit. In memory a stored or staged block
takes 12 bytes with its length (compression.md), and an extent a B-tree entry of 40.

## Decisions

**One frame for each fdatasync, and one at a time.** A crash can then spoil only the last frame. A
bad frame with an intact one anywhere after it is therefore corruption, and is reported; without
one it is a torn tail. Rot in the very last frame can't be told from a tear. The store is then a
step behind, which the ledger shows, and it is rebuilt from the other copies. Seals that arrive
while the disk is busy share the next frame. Blocks are synced before the frame that names them is
written: checking their checksums at start-up instead would save one fdatasync in an epoch that
wrote data, but could not tell a torn prepare from a committed block that has rotted since.

**The outcome of a prepare rides on the next record.** Each frame names the commit that the store is
at, which is either the prepared one or its parent. A record of its own is written only after 200 ms
of silence, when more than 16 slots wait for it, or when a write needs one of them. Until then the
old slots, or after a rollback the prepared ones, are not reused. In alternating runs of 250 idle
epochs on 64 stores (`bench/micro/store_io`, median and range of three runs, on a busy host):

| | median epoch, ms |
|---|---|
| outcome left to the next prepare (chosen) | 3.35 [3.29-3.81] |
| outcome written at once | 5.15 [4.64-5.24] |

The slowest 1% took 11 and 13 ms. An earlier set, with the disk in heavy use by others, gave 6.7
against 9.6 ms.

**A commit that confirms a sync is named twice.** After its record in the log, a machine's first worker writes a second frame into the last page of
the spare file ([why](bugs/lone-disk-without-its-last-record-goes-back-a-commit.md)). That frame has the salt of the file in use, so no replay takes it for a part of a log.

**Two manifest files, overwritten in turn.** Writing a new file and renaming it needs free space
just when a full disk must record a drop, and makes every log write a first write to its page. Here
both files keep their space. A checkpoint is synced before its head is written, so a valid head over
a bad checkpoint means damage, never a crash. The salt keeps the frames of earlier rounds from being
read. A checkpoint is due when the log is as long as the last one, or 256 KiB: over 20,000 idle
epochs the files do not change size, and there are under 4% more writes and syncs than epochs.

Where the log does reach new pages, the write carries 128 KiB of zeros after it. With a 2 MiB log
on its first round that gave 3.78 [3.59-5.08] ms against 5.49 [4.13-5.60], but a worse slowest 1%
(14.6 against 10.0 ms), and the noisier set had it the other way round (7.7 against 5.4). It stays
because fio shows the same gap between written and merely allocated pages, but it is not settled.

**Room for drops.** Records that add blocks or extents must leave 16 KiB plus 32 bytes an extent
allocated after them. An epoch that only drops may use that, and is followed by a checkpoint.

**One blocks file**, where the first design allowed a few: a prepare syncs one file, and 32-bit page
numbers reach 16 TiB.

**Giving space back.** Keeping every freed slot leaves a dropped array on the disk; returning every
one makes a job that rewrites its data free and allocate it at each sync. So at a commit the store
keeps as many spare pages as a typical one of the last 16 epochs took again after they had been freed
(pressure.md), but never more than it has live ones, and punches holes for the rest (disk-io.md). A first drop frees
its space at once; a job that creates and drops an array in turn stops doing so after one round.

**Healing is in place.** It writes the very bytes that the manifest names, so it needs no record.

## What the tests found

`tests/unit/storage/store` runs random epochs against a model, with a power loss after every single disk
request, and then crash upon crash, with cancelled tasks, tight quotas and failing syncs.

- **Three commits lost.** A process truncated the manifests, to start afresh, and died before the
  sync. The next one synced only the files that were not empty, and went on. A later power loss
  brought the old file back, with the higher sequence number. Start-up now syncs empty files too.
- **Over the quota after a restart**, because holes in the blocks file are not recorded and pass for
  spare slots. Start-up now releases the excess.
- The fuzzer found that a seal record could be rejected after half of it had been applied. Since
  the fix it has tried 1.7 million inputs and found nothing.
- GCC 12.2 miscompiles `if (co_await ...)` in a coroutine without local variables. It showed as a
  hang and a corrupt heap, and AddressSanitizer had nothing to say.

Ten bugs were planted, one at a time, to see that the tests can fail:

| planted | caught by |
|---|---|
| blocks not synced before a prepare; before a seal | the crash tests |
| a record not synced; the manifest not synced at start-up | the crash tests |
| a head written before its checkpoint is durable; no salt | the crash tests |
| a slot reused while a request on it is under way | the crash tests |
| a cancelled seal carried into the next commit | the crash tests |
| slots reused before the outcome is recorded | `ARolledBackPrepareIsGoneBeforeItsSlotsAreReused` |
| no reserve for drops | nothing at first; `ThereIsRoomToDropEverythingWhereverTheLogStands` was added |

## Left open

Only a commit brings a checkpoint, since the snapshot comes from the caller. A long run of aborts,
or the repair of very many nearly empty extents, grows both files by a page for each record until
the next commit shrinks them. The quota bounds that.
