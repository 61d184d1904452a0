# Work that is not in the product

**tide-and-snapshots.patch** spares a foreign file under a snapshot's name, and refuses a partial output that has grown. Those two parts are untested. `git apply -3` applies it.

**frame-trail.patch** has the loop prefetch all frames of a task before it resumes the task. It saves at most 1% of the main job's CPU ([cost-of-a-block.md](../cost-of-a-block.md)), and only the main job has run with it.
