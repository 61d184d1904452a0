# Compressing blocks

## The problem

The main job wrote about 14 times its points and read as much, and most of its stages ran at the
disk's rate. Yet much of a record says nothing: the high bits of an id, the exponent and leading
digits of sorted coordinates, equal masses, fields not yet used. A codec had to find that without
being told about the records, cost little beside the 20 to 40 us that moving a block costs, and
leave random bytes alone.

## The rivals

**Bit planes** (`src/storage/codec`). A block is taken for a table of 32-bit words. The length of a row is
guessed from the first eight rows, for each of 16 candidates. Each column gets a base and a mask of the
bits that still vary once the base is subtracted. Then 32 rows at a time are transposed, eight columns
side by side in a vector, and only the masked bits are kept. The size is known before anything is
written, and both directions work in place.

**Blosc** with LZ4, after shuffling bytes or bits. It was told the size of a record. The benchmark
with both is `bench/micro/compression` at bba0506; these are one run of it, on a busy host. *Stored*
is rounded up to pages.

| 64 KiB of | bit planes: sent | stored | bytes + LZ4 | bits + LZ4 |
|---|---|---|---|---|
| the job's points, as loaded | 0.52 | 0.56 | 0.53 | 0.51 |
| sorted | 0.49 | 0.52 | 0.52 | 0.49 |
| with their neighbours' fields filled | 0.61 | 0.64 | 0.64 | 0.60 |
| and unequal masses | 0.66 | 0.69 | 0.70 | 0.66 |
| and a random user's field | 0.79 | 0.81 | 0.82 | 0.78 |
| 64-bit ids below a billion | 0.47 | 0.50 | 0.50 | 0.47 |
| a random walk in doubles | 0.73 | 0.75 | 0.72 | 0.69 |
| normal deviates | 1 | 1 | 0.95 | 0.91 |
| small integers of either sign | 1 | 1 | 0.70 | **0.29** |
| us to compress and expand the third row | **8.1, 4.3** | | 33, 15 | 36, 38 |
| us for random bytes (a copy takes 2.6) | **3.2** | | 22 | 29 |

On records, leaving out constant bits gets what LZ4 gets, at a quarter of the cost. It loses where
there is repetition but no constant column: text, sparse arrays, small numbers of either sign. Records
are found if 16 vectors or fewer hold a whole number of them, so 72 bytes are and 68 are not.

At first a base was always the column's least word. With two 16-bit fields in a word, the borrow
from the lower one spoiled it: 0.75 where 0.5 was due. Now the bits common to all words are tried too.

## In the main job

`bench job --steps 1` on a quiet host with 32 cores, in alternating runs, with the codec switched in
one build. Seconds of each run, and their median for the stages:

| | runs | load | sort | knn | gravity | drift | peak disk |
|---|---|---|---|---|---|---|---|
| not compressed | 25.6, 27.8, 31.3 | 3.4 | 9.0 | 3.8 | 5.0 | 6.5 | 2.82 |
| bytes + LZ4 | 22.8, 23.7 | 2.4 | 6.4 | 3.6 | 5.0 | 6.1 | 1.94 |
| bit planes | 23.8, 24.6, 24.7 | 2.4 | 6.5 | 3.5 | 4.6 | 7.5 | 1.85 |
| ... and no space given back | 18.2, 18.5, 18.7 | 2.2 | 5.5 | 3.3 | 4.6 | 2.8 | 1.90 |

With cores to spare, Blosc was no slower. It took 253 and 263 s of CPU against 229 to 248, and the
choice rests on that and on the random bytes. The drift had become *slower*, which led to the last row
and to the change in disk-io.md: most of the gain was hidden behind hole punching.

All of this is from one host: the codec has not been switched off and on across separate machines.

Random data is not slowed: `bench write` gave 1,124 to 1,338 MB/s, and 1,038 to 1,309 with the codec
off; scans gave 3,388 to 3,688, and 3,196 and 3,600.

## Where it happens

The writer compresses a whole block in place of the copy that a flush made anyway. The result, the
block's *image*, needs no flag: it is compressed if it is shorter than a block. Holders store, serve
and repair images without expanding them, and the checksum is the image's, so it is verified after
each disk and each link as before. A holder compresses only what it has merged from parts, or serves
from its cache.

A block always gives the same image. Healing in place depends on that, and so does `verify`, which
compares the two holders' checksums. **A change to what the codec chooses therefore needs a new disk
format number**, even if old images would still expand.

An image ends with its bases and masks, which fix its length. Once that length is checked, any bytes
expand within their block. `image_fuzzer` ran 36,000 inputs under the sanitizers, each as a block and
as a forged description at every length, and found nothing.

## Slots of any length

Slots of a block's size would have left a gap after each image, and no two requests could merge. So a
slot is a run of pages, taken from the shortest spare run that fits. That wastes 2 KiB a block on
average, and takes 12 bytes of memory for a stored block, not 8. Gaps that no image fits count as spare
space: they are given back like any other, and before a write is refused. A file system that can't punch
holes keeps them, within the quota. Stores of format 1 are refused with a message, not converted.

## A checksum from end to end

A review pointed out that the checksum was taken after the codec. A fault in the codec, or in the processor
that ran it, therefore gave two wrong copies that both passed every check. `sim_codec_test` shows this with one
flipped bit in `pack`: the audit finds wrong bytes on both disks, and a flipped bit in `unpack` reaches the reader.

| Option | What it does about a fault while packing | Verdict |
|---|---|---|
| Replace the image's checksum by the block's | Holders would have to expand every image to check it | Rejected without measuring |
| Add the block's checksum to the image, and check it after expanding | The reader gets an error, but both saved copies are lost | Needed, but not enough |
| Also expand each new image once, and keep the block uncompressed if that fails | Nothing is lost | Chosen, with the second |

An image now ends with the block's checksum, the number of columns and a codec id (disk format 3). An image
that expands to other bytes counts as corrupt, so the reader asks the other holder.

The cost, from `bench/micro/compression` on the sorted points with neighbours, in three alternating runs on a busy
host, in microseconds for 64 KiB:

| | Before | After |
|---|---|---|
| Compress | 8.3, 9.4, 10.7 | 14.8, 16.7, 14.1 |
| Expand | 4.6, 5.5, 5.6 | 5.3, 5.9, 5.0 |

The second row hides the new checksum, because the benchmark no longer copies the image before it expands it. Blocks
that don't compress cost nothing more. By our estimate of 300,000 compressed blocks, this is about 2 s of the main job's 220 s of CPU.
