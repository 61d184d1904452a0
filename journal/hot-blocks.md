# Hot blocks: from redirects to a fixed tree

On 1,000 workers, redirects kept everyone at 16 copies of a block, yet the slowest 1% of `bench hot`
waited 260 ms, just as without any relief. The bytes were spread out, but the *questions* were not.
The owner answered each of 1,000 askers for each block, and the whole job read 19,700 blocks a
second, which is one worker's rate of small answers. Each answer then named some earlier asker, to
which a connection usually had to be made first.

## The options

- **One fetch for each machine, always.** The owner would see 100 askers, not 1,000. But every cold
  block pays a hop (remote-blocks.md), and with one worker on each machine it does nothing.
- **Fixed relays for a hot set announced at the sync.** The blocks of this benchmark are new in each
  epoch, so nobody knows them then.
- **A fixed tree for every block with more than eight askers.** A block that thirty workers want in
  the course of a minute would cross four machines for each, where a redirect crosses one. Not built.
- **Redirects for a crowd, and a fixed tree for a stampede.** This is what we built (d20f1c7).

A holder calls it a stampede when a ninth request for a block comes without a pause of 10 ms. The
asker then turns to its parent in the owner's tree, which fetches the block through its own parent if
it must. So a worker needs one link for each hot owner, and a block enters each machine once.

That alone would leave the owner telling everyone, block by block. So an asker *guesses*: after one
stampede it uses the tree for that extent, and after four for all of that owner's blocks, in later
epochs too. Each answer says whether anybody else had wanted the block. If not, the evidence is halved,
so even a long run of right guesses is undone by three wrong ones. Only the guess outlives an epoch.

A relay holds no reserve while it waits, and pins nothing, as its program may be in the sync already.
One that has written to the block, or has no frame, says "not here", and its child asks the holder.

## What we got wrong

Each row is 200 workers on one overloaded host, so only the counts mean anything.

| | most copies | redirects in 100 reads |
|---|---|---|
| four children on the machine and four beyond it | 18 | 1.3 |
| three and three; a hedge too can be told of a stampede | 14 | 2.8 |
| a relay passes on its parent's word, and latecomers follow the tree (ec50513) | 14, 13 | 0.14, 0.24 |

A worker can be named in eight redirects besides, so eight children left no margin. Three cost no
level more at 100 machines. And we had not foreseen that the *quickest* workers would leave the tree:
they are always the first to ask their parent, and so took every block for their own. Their redirects
were more than 1% of the reads, and would have been the slowest 1%.

**The guesses confirmed each other.** We had checked the tree's cost on the main job, but not on `mixed` at
full size. There the rate fell from round to round, and ended at 1.86 million checkouts a second with 0.898
hits: a quarter of the fetches went through the tree, and an eighth of the loads were for children. With a
thousand owners under Zipf, most have a hot block or two. A parent took a child's guess for evidence, and then told the child
that the block had had company. Now a guess is followed but counts for nothing, a block that its holder
simply sends counts against its owner, and it takes four stampedes, not two, to suspect a whole owner. On the same machines that gave 2.18 million and 0.920, and left the
slowest 1% of `hot` at 17.0 ms (17.7 before; 214 without relief).

## The result

1,000 workers on 100 two-core VMs, four epochs, one run each. The first two rows are from other machines.

| | most copies | median, ms | slowest 1%, ms | reads/s |
|---|---|---|---|---|
| no relief, earlier (two epochs) | 989 | 105 | 260 | 8,600 |
| redirects alone | 16 | 37 | 260 | 19,700 |
| no relief | 989 | 74 | 567 | 5,200 |
| **the tree** | 11 | 4.8 | 42 | 108,600 |

That is a thirteenth of the wait without relief, and a sixth of the better run's; the mark is a fifth.
Of 256,000 reads, the holders sent 2,380 to the tree and redirected 139.

Every read is timed from the program's call, the first ones too. Those are 1.6% of all, so they decide
the slowest 1%. **The very first stampede on an owner is still slow,** since everyone has to connect
to it and be told: without the first epoch the figure is 19 ms, and a run of one epoch would
probably miss the mark. In the main job on 80 workers, about 1% of gravity's fetches use the tree.

On 80 workers on 8 slow VMs the first version's slowest 1% waited 28 ms, against 56 without relief.
On one host with 400 workers the tree has not been timed on an idle machine.
