# The main job against 0.3.0

All changes together, at ad25f2a7, on a quiet Zen 3 VM of 32 cores: three rounds in turn, with a new seed. Their own entries say what each gains by itself.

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
