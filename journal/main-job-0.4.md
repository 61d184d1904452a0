# The main job against 0.3.0

All changes together, at ad25f2a7, on a quiet Zen 3 VM of 32 cores: three rounds in turn, with a new seed. Their own entries say what each gains by itself.
[The last part](#again-at-bcbb57a9) has a later measurement.

| Change | By itself |
|---|---|
| [One copy until the first step](one-copy.md), on one host | 71 bytes fewer written, and 37 fewer sent |
| [Turns of two, and smaller pools](step-reads.md) | 27 bytes fewer read, and no time. In [small caches](small-caches.md) 356 for 1,005, and half of the time |
| [Gravity](leaner-gravity.md) and [the search](search-by-leaf.md) | 0.92 of the CPU time, with the store in memory |
| [Copying and allocating](cost-of-a-block.md) | Under 1% of the CPU time |
| [Logs of forces](force-logs.md), [an encoded cache](encoded-cache.md) | Off, and not merged: they don't pay |

**What stands in the way.** Twelve steps gain only 8% of the CPU time, and no wall time that we can show: a steady step still writes two copies of its points, and waits for the disk.
The CPU time that is not science has a flat profile, and did not move. The solver's opening tests and float64 walks are no faster. A worker of 16 threads still waits for its loop's lock.

## Commands

With `E=build/bin/epocharray` and a scratch folder `W`, each run did these in order:

    $E bench job --seed 7719 --json             # default
    $E bench job --seed 7719 --json --unkind    # unkind
    $E generate clustered -n 20000000 --seed 7719 -o $W/p.npy   # once, by 0.3.0, untimed
    time $E nbody $W/p.npy --workers 16 --machines 4 --cache 48MiB --steps 3 --dt 1e-8 --softening 1e-6 -o $W/end.npy --json
    $E bench job --seed 7719 --json -n 60397977 --workers 8 --machines 4 --threads 4 --cache 256MiB   # 8 x 4, new only
    $E bench job --seed 7719 --json -n 60397977 --workers 2 --machines 2 --threads 16 --cache 1GiB    # 2 x 16, new only
    $E bench job --seed 7719 --json --steps 12  # 12 steps

## bench job

All have 60,397,977 points, no failures and no recoveries. Written, read and sent are bytes a point.

| case | commit | run | ok | seconds | cpu_seconds | written | read | sent | peak_disk_over_array | rss_over_cache_mib | force_rms_error | digest |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| default | 0.3.0 | 1 | true | 23.817 | 286.72 | 392.12 | 241.02 | 194.15 | 2.6955 | 33.68 | 0.00053541 | 906395ee |
| default | 0.3.0 | 2 | true | 25.358 | 291.9 | 392.25 | 243.12 | 195.83 | 2.6662 | 33.469 | 0.00053541 | 906395ee |
| default | 0.3.0 | 3 | true | 26.432 | 295.39 | 392.27 | 245 | 195.76 | 2.6813 | 32.883 | 0.00053541 | 906395ee |
| default | new | 1 | true | 17.652 | 246.37 | 321.74 | 210.97 | 158.57 | 2.6415 | 35.117 | 0.00052939 | 906395ee |
| default | new | 2 | true | 22.315 | 272.03 | 321.76 | 209.99 | 158.23 | 2.6552 | 34.297 | 0.00052939 | 906395ee |
| default | new | 3 | true | 20.56 | 276.25 | 321.81 | 211.03 | 158.33 | 2.6579 | 34.508 | 0.00052939 | 906395ee |
| unkind | 0.3.0 | 1 | true | 31.859 | 325.41 | 527.34 | 298.44 | 266.94 | 2.7801 | 31.879 | 0.00053826 | 906395ee |
| unkind | 0.3.0 | 2 | true | 30.874 | 305.29 | 527.33 | 298.46 | 268.2 | 2.7986 | 30.516 | 0.00053826 | 906395ee |
| unkind | 0.3.0 | 3 | true | 33.19 | 309.88 | 527.19 | 298.79 | 267.03 | 2.7939 | 31.316 | 0.00053826 | 906395ee |
| unkind | new | 1 | true | 27.163 | 272.32 | 393.43 | 265.18 | 199.68 | 2.7196 | 33.133 | 0.00054057 | 906395ee |
| unkind | new | 2 | true | 23.794 | 284.11 | 393.39 | 264.93 | 198.89 | 2.7277 | 33.594 | 0.00054057 | 906395ee |
| unkind | new | 3 | true | 27.105 | 280.25 | 393.25 | 264.5 | 198.28 | 2.7471 | 33.301 | 0.00054057 | 906395ee |
| 12 steps | 0.3.0 | 1 | true | 89.987 | 1071.8 | 1230.2 | 1064.1 | 647.82 | 2.7541 | 35.973 | 0.00059927 | 906395ee |
| 12 steps | 0.3.0 | 2 | true | 92.699 | 1084.6 | 1230.1 | 1062 | 649.99 | 2.745 | 37.375 | 0.00059927 | 906395ee |
| 12 steps | 0.3.0 | 3 | skipped for time | | | | | | | | | |
| 12 steps | new | 1 | true | 84.31 | 992.25 | 1158.5 | 873.09 | 605.05 | 2.7443 | 39.164 | 0.00059755 | 906395ee |
| 12 steps | new | 2 | true | 88.613 | 1006.9 | 1158.6 | 877.49 | 601.17 | 2.724 | 37.898 | 0.00059755 | 906395ee |
| 12 steps | new | 3 | true | 90.665 | 981.42 | 1158.5 | 875.24 | 606.42 | 2.7417 | 38.711 | 0.00059755 | 906395ee |
| 8 x 4 | new | 1 | true | 20.457 | 335.18 | 327.3 | 233.12 | 168.78 | 2.685 | 25.379 | 0.00053891 | 906395ee |
| 8 x 4 | new | 2 | true | 16.749 | 325.35 | 327.37 | 233.65 | 166.57 | 2.6996 | 27.707 | 0.00053891 | 906395ee |
| 8 x 4 | new | 3 | true | 17.581 | 335.17 | 327.29 | 230.69 | 163.97 | 2.6784 | 26.215 | 0.00053891 | 906395ee |
| 2 x 16 | new | 1 | true | 21.142 | 323.13 | 327.78 | 183.92 | 140.09 | 2.6884 | -41.902 | 0.00054707 | 906395ee |
| 2 x 16 | new | 2 | true | 20.273 | 322.97 | 327.85 | 182.71 | 139.75 | 2.6709 | -49.688 | 0.00054707 | 906395ee |
| 2 x 16 | new | 3 | true | 21.686 | 331.39 | 327.81 | 176.57 | 139.8 | 2.6784 | -52.871 | 0.00054707 | 906395ee |

## nbody, file to file

All exited 0 and wrote 1,200,004,096 bytes. CPU is the shell's user + sys.

| commit | run | wall s | user | sys | CPU s | last potential | worst energy change |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 1 | 29.577 | 206.907 | 76.704 | 283.6 | -2.7291147 | 3.5e-12 |
| 0.3.0 | 2 | 32.686 | 225.361 | 83.006 | 308.4 | -2.7291147 | 3.5e-12 |
| 0.3.0 | 3 | 33.915 | 215.827 | 79.548 | 295.4 | -2.7291147 | 3.5e-12 |
| new | 1 | 22.276 | 143.649 | 47.125 | 190.8 | -2.7291155 | 3.9e-12 |
| new | 2 | 21.123 | 143.205 | 46.516 | 189.7 | -2.7291155 | 3.9e-12 |
| new | 3 | 22.36 | 145.406 | 47.736 | 193.1 | -2.7291155 | 3.9e-12 |

## Medians: new over 0.3.0

| case | seconds | CPU | written | read | sent | peak disk | rss over cache | force error |
|---|---|---|---|---|---|---|---|---|
| default | 0.811 | 0.932 | 0.820 | 0.868 | 0.809 | 0.990 | 1.031 | 0.989 |
| unkind | 0.851 | 0.904 | 0.746 | 0.888 | 0.745 | 0.976 | 1.063 | 1.004 |
| 12 steps | 0.970 | 0.920 | 0.942 | 0.823 | 0.932 | 0.997 | 1.056 | 0.997 |
| nbody | 0.682 | 0.646 | | | | | | |

## Limits of these figures

- 0.3.0's third 12-step run was skipped by a deadline guard in the command. That case has two runs of 0.3.0, not three, and its wall ranges overlap. Over the two complete rounds, its ratio of seconds is 0.947.
- The new version's third round waited 56.8 s for the host's CPUs; the other rounds waited 1.9 to 8.5 s.
- The new version's 12-step runs came after its two extra cases; 0.3.0's came straight after nbody.
- nbody's output was not compared body by body. Its energy is almost all kinetic, so the energy change says little about forces.
- Whole-run wall times are not comparable, since the new version ran more cases.

## Again at bcbb57a9

Two comparisons, each on its own quiet EPYC VM of 32 cores: three rounds in turn, the older commit first, with no warm-up and a new seed. Both commits were built by `make ARROW=`.
Every run's checks passed, and every job's neighbour digest was 8bad2db066dba243. No round waited more than 6.1 s for the host's CPUs.

### Against 0.3.0 (ab837e44)

On a Zen 3, with 60,397,977 points and no recoveries.

    $E bench job --seed 5843 --json
    $E bench job --seed 5843 --json --unkind

| case | commit | run | seconds | cpu_seconds | written | read | sent | peak_disk_over_array | rss_over_cache_mib | force_rms_error |
|---|---|---|---|---|---|---|---|---|---|---|
| default | 0.3.0 | 1 | 23.924 | 310.36 | 392.64 | 241.68 | 193.81 | 2.6507 | 31.66 | 0.00052507 |
| default | 0.3.0 | 2 | 26.009 | 305.81 | 392.65 | 244.71 | 196.13 | 2.6841 | 31.977 | 0.00052507 |
| default | 0.3.0 | 3 | 27.266 | 321.61 | 392.76 | 245.81 | 194.83 | 2.6499 | 32.738 | 0.00052507 |
| default | new | 1 | 21.738 | 274.81 | 322.04 | 211.41 | 157.5 | 2.6404 | 35.629 | 0.0005459 |
| default | new | 2 | 18.946 | 282.48 | 322.07 | 214.93 | 159.08 | 2.6627 | 37.852 | 0.0005459 |
| default | new | 3 | 21.261 | 281.03 | 322.07 | 213.55 | 159.09 | 2.6575 | 35.59 | 0.0005459 |
| unkind | 0.3.0 | 1 | 32.726 | 325.12 | 527.75 | 296.7 | 266.51 | 2.7876 | 31.105 | 0.0005433 |
| unkind | 0.3.0 | 2 | 34.049 | 334.64 | 527.67 | 298.8 | 267.53 | 2.8027 | 31.398 | 0.0005433 |
| unkind | 0.3.0 | 3 | 37.405 | 346.11 | 527.73 | 301.25 | 267.49 | 2.798 | 32.715 | 0.0005433 |
| unkind | new | 1 | 26.364 | 296.57 | 393.86 | 267.93 | 200.96 | 2.7429 | 36.004 | 0.00054137 |
| unkind | new | 2 | 27.797 | 307.01 | 394.19 | 267.91 | 200.5 | 2.734 | 35.695 | 0.00054137 |
| unkind | new | 3 | 26.768 | 288.93 | 393.83 | 266.62 | 198.48 | 2.7393 | 34.559 | 0.00054137 |
| default | medians, new over 0.3.0 | | 0.817 | 0.905 | 0.820 | 0.873 | 0.817 | 1.003 | 1.114 | 1.040 |
| unkind | medians, new over 0.3.0 | | 0.786 | 0.886 | 0.746 | 0.897 | 0.750 | 0.979 | 1.137 | 0.996 |

- The default job's ratio of seconds is what it was at ad25f2a7, and so are its bytes. Its second step took 7.8 s in two runs and 4.8 s in the other, which is about their whole spread.
- `--unkind` meets its mark of 0.8 by the medians, but the three pairs gave 0.81, 0.82 and 0.72.
- A worker takes about 4 MiB more beyond its cache than 0.3.0's, where it took 1 to 2 more at ad25f2a7. The mark was no more. We have not looked for the cause.
- **No longer job was timed.** Neither 12 steps nor 6 fitted the time that we had. Nor was `nbody` run again.

### Against 075644ba: has the work since made anything slower?

[waiting-for-ones-own-reply.md](waiting-for-ones-own-reply.md) suspected scans, and workers of 16 threads. **Neither is slower.**

    S="--seed 5843 --json"
    $E bench job $S --steps 1 -n 60397977 --workers 8 --machines 4 --threads 4 --cache 256MiB   # 8 x 4
    $E bench job $S --steps 1 -n 60397977 --workers 2 --machines 2 --threads 16 --cache 1GiB    # 2 x 16
    $E bench read --pattern scan $S
    $E bench mixed --seconds 10 $S
    $E bench sparse $S
    PYTHONPATH=$PWD/build/python $E run --workers 4 --threads 1 --cache 64MiB -- /usr/bin/python3 NEW/bench/slices/rectangles.py
    $E bench walk --steps 10000 --writes 0.25 $S                                                # 8 x 1, new only
    $E bench walk --steps 10000 --writes 0.25 --workers 2 --machines 2 --threads 4 --cache 256MiB $S   # 2 x 4, new only

`NEW` is the checkout of bcbb57a9. The figures of rectangles are means of the four workers, and that script has fixed seeds.

| Rounds 1, 2, 3 | 075644ba | bcbb57a9 | Ratio of medians |
|---|---|---|---|
| 8 x 4: seconds | 7.86, 8.46, 11.26 | 7.69, 8.83, 8.86 | 1.04 |
| ... CPU seconds | 150.5, 145.1, 196.7 | 137.8, 142.8, 157.9 | 0.95 |
| ... MiB beyond the cache | 11.1, 13.8, 13.2 | 16.5, 15.1, 13.3 | 1.14 |
| ... medians of bytes a point: written; read; sent | 185.2; 90.6; 97.8 | 185.2; 91.0; 98.1 | 1.00 |
| 2 x 16: seconds | 13.2, 11.0, 13.74 | 9.87, 9.52, 11.67 | 0.75 |
| ... CPU seconds | 144.2, 145.5, 172.6 | 138.6, 137.2, 150.8 | 0.95 |
| ... MiB beyond the cache | -86, -97, -93 | -96, -89, -86 | |
| ... medians of bytes a point: written; read; sent | 185.9; 75.3; 87.4 | 185.9; 75.0; 87.2 | 1.00 |
| Scans: MB/s | 3,709, 3,249, 2,955 | 3,640, 3,607, 3,020 | 1.11 |
| ... CPU seconds for a GB | 1.78, 1.90, 2.17 | 1.84, 1.72, 1.98 | 0.96 |
| `mixed`: million checkouts a second | 1.17, 1.35, 1.24 | 1.58, 1.49, 1.35 | 1.20 |
| ... p99 in us | 172, 179, 165 | 133, 135, 130 | 0.77 |
| ... CPU us for a checkout | 10.1, 10.6, 9.8 | 9.3, 9.6, 9.1 | 0.92 |
| ... MiB beyond the cache | 28.2, 28.1, 28.1 | 29.0, 29.6, 29.7 | **1.05** |
| `sparse`: thousand rows gathered a second, at first | 350, 353, 325 | 539, 392, 538 | 1.54 |
| ... after ten epochs | 198, 194, 196 | 490, 385, 468 | 2.39 |
| ... disk bytes over those asked for, at first | 7.14, 7.15, 7.18 | 4.47, 4.48, 4.47 | 0.63 |
| ... after ten epochs | 13.6, 13.6, 13.7 | 5.58, 5.59, 5.58 | 0.41 |
| ... `scatter`: seconds for an epoch | 0.221, 0.245, 0.250 | 0.134, 0.176, 0.135 | 0.55 |
| ... its bytes written over those changed | 13.57 in each | 12.06 in each | 0.89 |
| ... `accumulate` on rows: bytes written; read, over those changed | | 10.9; 42 in each | |
| ... million sums of 8 bytes a second | 37.3, 32.3, 30.2 | 32.9, 25.5, 26.8 | **0.83** |
| ... their time over that in memory | 7.0, 6.6, 6.8 | 5.6, 6.4, 11.4 | 0.93 |
| Rectangles: CPU us for an update, with the sync | 1,306, 1,237, 1,360 | 447, 460, 406 | 0.34 |
| ... NumPy's | 14.6, 15.1, 13.0 | 14.8, 12.5, 10.9 | |
| ... CPU us for a cached read | 27.9, 26.7, 29.7 | 12.4, 9.9, 9.9 | 0.35 |

The jobs' peak disk was 2.26 to 2.27 times the array, and their force errors 4.855e-4 and 5.076e-4, on both commits. The ranges overlap for the seconds of both shapes and for scans, so we claim no gain there.
With one step, 2 x 16 takes 1.12 times as long as 8 x 4 by the medians, and 1.08 to 1.32 by rounds. The mark, for three steps, is 1.1.

**The sums of 8 bytes may be slower:** they were in all three pairs. But the new benchmark runs its sums on rows just before them, and the old one has no such part. `bench sparse --only sums` would decide it, and was not run.

| `bench walk`, rounds 1, 2, 3 | 8 x 1 | 2 x 4 |
|---|---|---|
| Misses for a read | 0.59 | 0.44 |
| CPU us for a miss | 339, 331, 307 | 322, 378, 325 |
| Disk bytes for a miss | 5,827, 5,843, 5,865 | 31,900, 36,980, 33,050 |
| CPU us for a small write; its wait for a claim | 180, 178, 174; 66, 70, 70 | 160, 200, 148; 80, 101, 72 |
| ... if announced | 116, 104, 97; 0.9, 1.1, 1.2 | 125, 120, 120; 1.3, 2.1, 1.6 |
| Thousand checkouts a second | 48.0, 44.0, 53.9 | 39.8, 32.9, 38.9 |
| p99 in us | 630, 644, 542 | 835, 1,037, 854 |

With two machines each has every block, so 2 x 4 reads nothing from a peer, and the two columns don't show what threads alone cost. **Its misses read half a block on average,** for a mark of 8 KiB. We have not looked for the cause.
