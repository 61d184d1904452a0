#!/usr/bin/env python3
"""Times `knn` from file to file beside its bound: the main job's load, sort and search, plus three
plain writes of the output. Each further argument is a set of options to time, such as "--workers 4".
The last line is JSON. At the default size it needs 22 GB in the present folder."""
import argparse
import json
import os
import pathlib
import subprocess
import tempfile
import time

EPOCHARRAY = pathlib.Path(__file__).resolve().parents[2] / "build" / "bin" / "epocharray"


def timed(folder, *arguments):
    """Returns the seconds and the output."""
    os.sync()
    started = time.monotonic()
    done = subprocess.run([EPOCHARRAY, *map(str, arguments)], cwd=folder, text=True, capture_output=True,
                          env=os.environ | {"TMPDIR": str(folder)})
    assert done.returncode == 0, done.stderr
    return round(time.monotonic() - started, 2), done.stdout


def plain_write_seconds(path, size):
    piece = os.urandom(4 << 20)
    os.sync()
    started = time.monotonic()
    with open(path, "wb", buffering=0) as file:
        for _ in range(size // len(piece)):
            file.write(piece)
        os.fsync(file.fileno())
    seconds = time.monotonic() - started
    path.unlink()
    return round(seconds, 2)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--points", type=int, default=60_397_977)
    parser.add_argument("shapes", nargs="*", default=["", "--machines 4", "--workers 16 --threads 1 --cache 128MiB"])
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=".") as name:
        folder = pathlib.Path(name).resolve()
        timed(folder, "generate", "clustered", "-n", options.points, "-o", "in.npy")
        figures = {"knn_seconds": {}}
        for shape in options.shapes:
            seconds, _ = timed(folder, "knn", "in.npy", "-k", 8, "-o", "out.h5", *shape.split())
            figures["knn_seconds"][shape] = seconds
            size = (folder / "out.h5").stat().st_size
            (folder / "out.h5").unlink()
        _, said = timed(folder, "bench", "job", "--steps", 0, "--points", options.points, "--json")
        figures["job_seconds"] = round(json.loads(said.splitlines()[-1])["seconds"], 2)
        figures["plain_write_seconds"] = min(plain_write_seconds(folder / "plain", size) for _ in range(2))
        figures["bound_seconds"] = round(figures["job_seconds"] + 3 * figures["plain_write_seconds"], 2)
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
