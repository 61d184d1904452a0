# Science calls in a notebook

## The problem

`ea.knn` needed a job, and took only files and stored arrays. In a notebook that job is one worker inside the kernel, with a
store in the current folder. Ctrl-C ends the job, and a second search replaced the first one's result.

## The options

| Option | Why not, or why |
|---|---|
| A worker with many threads inside the kernel | No copy through a file. But its cache stays in the kernel, a crash takes the notebook with it, and nothing restarts it. |
| The launcher inside the kernel | It takes over SIGINT and starts processes from a threaded interpreter. |
| **Run the command** | The rows pass through a temporary file each way. Every option of the command is a keyword at once, and an interrupted call leaves nothing behind. |

Only the last was built. On 3,000 rows each of the five calls takes 0.13 to 0.35 s on 16 cores, copies included.

With a job as their first argument the same functions call the library directly, since a program under `epocharray run`
has workers already. Both ways take the same dictionary of options.

Results come back through an HDF5 file, which our own reader reads, so h5py is not needed. It has units, and room for
the catalogue of `fof`.

## What a trial as a new user found

- `weight=array` went onto the command line as 3,000 numbers. Arrays now become columns.
- `radius=1 * u.arcsec` was converted to degrees, and then used as a length for points in space. Python can't see the
  units of a file, so the library now converts, by `--length-unit`, and refuses an angle for a length.
- The bodies of a cosmological snapshot came back as a plain array. A second run took them for a static system with G = 1.
  They are now a table whose `meta` has the header.
- `snapshot_every` without an `output` wrote its snapshots into the folder that the call removes. It is refused.
