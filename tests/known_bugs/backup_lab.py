"""Programs that the cases about checkpoints share. The files `in-N` and `hold-N` only let a script time its steps."""  # noqa: E501

# Adds 1 to every element of an array in each of its steps, and prints the value.
STEPS = """
import os, sys, time
import epocharray as ea
job = ea.join()

def step(done):
    def add(phase):
        x = job.array("x", 1_000_000, "i8")
        open(f"in-{done}", "a").close()
        time.sleep(0.05)
        while os.path.exists(f"hold-{done}"):
            time.sleep(0.01)
        for rows in phase.share(x):
            x[rows] = x[rows] + 1
    job.phase("add", add)
    return done + 1

done = 0
while done < int(sys.argv[1]):
    done = step(done)
value = job.phase("look", lambda phase: phase.max("value", job["x"][:].max()))["value"]
if job.rank == 0:
    print("value", value)
"""
