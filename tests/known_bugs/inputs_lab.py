"""A program that adds a number twice, and holds in between while a file `hold` exists."""
ADDS = """
import ctypes, os, time, epocharray
{before}
job = epocharray.join()
{after}
x = job.array("x", 1, "i8")

def add(phase):
    for rows in phase.share(x):
        x[rows] = x[rows] + STEP

def hold(phase):
    print("holding", flush=True)
    time.sleep(0.05)
    phase.max("on", int(os.path.exists("hold")))

job.phase("add", add)
while job.phase("hold", hold)["on"]:
    pass
job.phase("add", add)
value = job.phase("look", lambda phase: phase.max("x", x[0]))["x"]
print("answer", value, value)
"""
