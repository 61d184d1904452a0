"""steps.py STEPS INCREMENT [SECONDS]: adds INCREMENT * $FACTOR to every element, STEPS times."""
import os
import sys
import time

import epocharray as ea

steps, increment = int(sys.argv[1]), int(sys.argv[2]) * int(os.environ.get("FACTOR", 1))
pause = float(sys.argv[3]) if len(sys.argv) > 3 else 0
time.sleep(float(os.environ.get("SECONDS_BEFORE_JOIN", 0)))  # Imports, or reading a parameter file.
job = ea.join()
x = job.array("x", 2_000_000, "i8")


def step(phase):
    for rows in phase.share(x):
        x[rows] = x[rows] + increment
    time.sleep(pause)


def look(phase):
    for rows in phase.share(x):
        phase.min("least", x[rows].min())
        phase.max("most", x[rows].max())


for number in range(steps):
    job.phase("step", step)
    print("saved step", number, flush=True)
results = job.phase("look", look)
print("answer", results["least"], results["most"], flush=True)
