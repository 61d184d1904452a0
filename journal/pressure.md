# Small caches under pressure

`bench pressure` pins half of each 16 MiB cache, and wants a quarter more kept through scans and
rewrites. The marks are a hit rate of 95% (96.7% is the most possible), and a disk that grows by at
most 1% after ten epochs. These figures are counts, from a busy host, one run each.

## The reused set

| | hit rate |
|---|---|
| at first | 0.61 to 0.66 |
| a writer that is behind waits, and evicts no block in regular use | 0.86 to 0.88 |
| no read-ahead for a block that is already on its way | 0.86 |
| a short trial queue gives up a block that was used only once | 0.93 to 0.94 |
| ... or any that is likely to wait longer than the settled victim (4d8f53b) | 0.954, 0.959; 0.962 in 200 epochs |

We suspected read-ahead and the writer. Counting the set after each step showed that every scan took
about five of its 64 blocks and the rewrite almost none, and logging evictions showed how: while the trial queue
was under its target length, a settled block had to go, however good. None of the traces in cache.md
changed. Capping the newcomer's handicap was tried too, and did nothing.

## The disk

It grew by 3.3 to 3.7%. Each worker kept the most spare slots that any of its last 16 epochs had reused.
Workers have their peaks in different epochs, so together they kept more than any epoch needs.

| spare slots kept | growth | a perfectly steady store |
|---|---|---|
| the most reused, with a slack of a 32nd | 3.3 to 3.7% | is left alone |
| the same, a 256th | 4.8% | not run |
| the median by volume (51cabc5) | 1.6%; 1.4% in 200 epochs | is left alone |
| the lowest third | 1.1, 1.4% | frees and allocates for ever |
| the lowest quarter | 0.95% | frees and allocates for ever |

We took the median, and missed the mark: new space is written at half the speed of reused space. The
growth is a bump every tenth epoch, not a trend. The peak is 2.25 times the live data.


Each worker's figures, epoch by epoch, then showed why. Their needs always add up to the same total, but
each one's share changes, as backups fall now here and now there. What exceeds the total is what some
keep while others grow. So a store now also keeps no more than brings it to its recent *peak*, the lowest
of those within a sixteenth of the typical one. A perfectly steady store has one peak, and is left alone.

| 200 epochs, a seed each | growth |
|---|---|
| the median, with short runs given back slowly (82cd993) | 1.4, 1.5, 2.2% |
| no more than the typical peak | 1.1, 1.4, 1.7% |
| no more than the lowest such peak | 1.1, 1.4, 1.8% |
| the same, counting all pages and not the spare ones | 0.2, 0.2, 0.7, 1.1% |
| and pausing only after runs under 1 MiB, not 4 (59800b3; measured on later code) | 0.04, 0.3, 0.4% |

The third row hid a flaw: giving back stopped once few enough pages were spare, which also came about when
new writes took them. Those three runs met the mark, with a peak of 2.21 to 2.22 times the live data.
On an idle VM, at ce69947, the growth was 1.3, 1.4 and 0.7%, so it is still missed more often than met.
The price is that a store which grows steadily keeps less than it will reuse, and allocates that again.
