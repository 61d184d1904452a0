"""Which store carries a run on? An exhaustive search of the heads of a folder of checkpoints
(src/checkpoint/format/heads.h). It checks the rule, and variants that must lose a commit.

Within one store it uses the rule of quorum.h, without racks or marks: a sync returns once
min(3, n) machines have recorded it, and an opening needs all but one of the machines as witnesses,
and three of them unless every host answers. Any host may be silent at any step, and no job ever
dies, which covers power losses, late hosts and partitions. Commits are atomic.

A commit that returns must descend from all that have returned, unless the operator has given those
up, or a job with --may-go-back has named them (src/checkpoint/going_back.h). In those variants
every host has that option, and any job may find that it lacks data.

With --deep the search takes minutes.
"""
import itertools
import sys
from collections import deque, namedtuple

HOSTS = 4
GROUPS = [frozenset(each) for size in (2, 3, 4)
          for each in itertools.combinations(range(HOSTS), size)]

# `number` is that of an opening. A head's `closed_at` is a history, or None if it is open.
Disk = namedtuple("Disk", "store history machines number")
Job = namedtuple("Job", "store history machines number head stage")
Head = namedtuple("Head", "number store closed_at")
# One root's way back. `head` is the number that it has read, or at last the store that it gave up.
Decision = namedtuple("Decision", "job stage head history")
GONE = -1
World = namedtuple("World", "disks jobs head checkpoint saved commits starts faults decision")

# Whether each holds. The last two that do not are limits in docs/guarantees.md.
VARIANTS = {
    "rule": True,
    "abandon-store": True,
    "go-back": True,
    "go-back-without-a-quorum": False,
    "go-back-asks-before-it-reads": False,
    "go-back-leaves-the-ledger-its-head": False,
    "go-back-overwrites-the-head": False,
    "go-back-by-hosts-that-cannot-open": False,
    "go-back-head-names-the-old-store": False,
    "same-store-skips-the-head": False,
    "head-is-overwritten": False,
    "empty-hosts-restore-unasked": False,
    "two-disks-fail": False,
    "folder-is-put-back": False,
}


def put(items, index, item):
    return (*items[:index], item, *items[index + 1:])


def descends(later, earlier):
    return later[:len(earlier)] == earlier


def serves(disk, job):
    return disk is None or (disk.store == job.store and disk.number <= job.number)


def is_quorum(world, job, group):
    holders = [host for host in group & job.machines
               if (disk := world.disks[host]) and disk.history == job.history]
    return len(holders) >= min(3, len(job.machines)) and all(
        serves(world.disks[host], job) for host in group)


class Model:
    def __init__(self, variant, first_hosts, commits, disks_fail):
        self.disks_fail = disks_fail
        self.variant, self.first_hosts, self.commits = variant, first_hosts, commits
        self.first_disks = tuple(Disk(0, (), first_hosts, 1) if host in first_hosts else None
                                 for host in range(HOSTS))

    def take_head(self, world, index, job):
        """All hosts have promised. The coordinator may have been paused since."""
        head = world.head
        is_own = head.store == job.store and head.closed_at is None
        if not (self.variant == "same-store-skips-the-head" and is_own):
            if head.number != job.head and self.variant != "head-is-overwritten":
                return
            head = Head(head.number + 1, job.store, None)
        jobs = put(world.jobs, index, job._replace(stage="live", head=head.number))
        yield f"job {index} adds its head", world._replace(head=head, jobs=jobs)

    def work(self, world, index, job):
        for group in GROUPS if world.commits < self.commits else ():
            if not is_quorum(world, job, group):
                continue
            history = (*job.history, world.commits + 1)
            disk = Disk(job.store, history, group, job.number)
            after = world._replace(
                disks=tuple(disk if host in group else old for host, old in enumerate(world.disks)),
                jobs=put(world.jobs, index, job._replace(history=history, machines=group)),
                saved=history, commits=world.commits + 1)
            is_given_up = world.decision == Decision(GONE, "done", job.store, ())
            yield (f"job {index} commits on {sorted(group)}",
                   after if descends(history, world.saved) and not is_given_up else None)
        if descends(job.history, world.checkpoint):
            jobs = put(world.jobs, index, job._replace(stage="stopped"))
            yield f"job {index} stops", world._replace(checkpoint=job.history, jobs=jobs)

    def close_head(self, world, index, job):
        if world.head.number == job.head or self.variant == "head-is-overwritten":
            yield f"job {index} closes the head", world._replace(
                head=Head(world.head.number + 1, job.store, job.history),
                jobs=put(world.jobs, index, job._replace(stage="gone")))

    def go_back(self, world, index, job):
        """A root's steps. It may be paused between any two, while its job goes on without it."""
        def after(name, decision, **changes):
            return f"job {index} {name}", world._replace(decision=decision, **changes)

        head, decision = world.head, world.decision
        has_quorum = self.variant == "go-back-without-a-quorum" or any(
            is_quorum(world, job, group) for group in GROUPS)
        asks_first = self.variant == "go-back-asks-before-it-reads"
        read = Decision(index, "read", head.number, job.history)
        if decision is None:
            if asks_first and has_quorum:
                yield after("asks its members", Decision(index, "asked", 0, job.history))
            elif not asks_first and job.stage in ("proposed", "live") and head.store == job.store:
                yield after("reads the head", read)
        elif decision.job != index:
            return
        elif decision.stage == "asked" and head.store == job.store:
            yield after("reads the head", read)
        elif decision.stage == "read" and (has_quorum or asks_first) and (
                job.history == decision.history and job.stage in ("proposed", "live")):
            keeps_head = self.variant == "go-back-leaves-the-ledger-its-head"
            jobs = put(world.jobs, index, job if keeps_head else job._replace(stage="headless"))
            yield after("decides in its ledger", decision._replace(stage="decided"), jobs=jobs)
        elif decision.stage == "decided" and (
                head.number == decision.head or self.variant == "go-back-overwrites-the-head"):
            store = job.store if self.variant == "go-back-head-names-the-old-store" else None
            name, given_up = after(
                "gives its store up", Decision(GONE, "done", job.store, ()),
                saved=world.checkpoint, head=Head(head.number + 1, store, world.checkpoint))
            # It must have named every commit that has returned.
            yield name, given_up if descends(decision.history, world.saved) else None

    def read_head_again(self, world, index, job):
        """The lost hosts are back, and a later generation finds no head in its ledger."""
        if world.head.store == job.store and any(is_quorum(world, job, each) for each in GROUPS):
            jobs = put(world.jobs, index, job._replace(stage="proposed", head=world.head.number))
            yield f"job {index} reads the head again", world._replace(jobs=jobs)

    def faults(self, world):
        if world.faults == (2 if self.variant == "two-disks-fail" else 1):
            return
        for host, disk in enumerate(world.disks):
            for name, other in ("wiped", None), ("put back", self.first_disks[host]):
                if disk and disk != other:
                    yield f"disk {host} is {name}", world._replace(
                        disks=put(world.disks, host, other), faults=world.faults + 1)
        first = world.jobs[0]
        if self.variant == "folder-is-put-back" and world.head.number > 2 and first.stage == "gone":
            yield "the folder is put back", world._replace(head=Head(2, 0, first.history), faults=1)

    def open_store(self, world, group):
        witnesses = frozenset(host for host in group
                              if (disk := world.disks[host]) and disk.store == world.head.store)
        if not witnesses:
            return None
        base = max((world.disks[host] for host in witnesses), key=lambda disk: len(disk.history))
        if (len(base.machines - witnesses) > 1 or not descends(base.history, world.checkpoint)
                or (len(base.machines & witnesses) < 3 and len(group) < HOSTS)):
            return None
        number = max(world.disks[host].number for host in witnesses) + 1
        disk = Disk(base.store, base.history, witnesses, number)
        return world._replace(
            disks=tuple(disk if host in witnesses else old for host, old in enumerate(world.disks)),
            jobs=(*world.jobs, Job(*disk, world.head.number, "proposed")), starts=world.starts + 1)

    def restore(self, world, group):
        if world.head.closed_at is None:
            are_empty = not any(world.disks[host] for host in group)
            if self.variant == "abandon-store":  # The operator vouches that the jobs are dead.
                jobs = tuple(job._replace(stage="gone") for job in world.jobs)
                world = world._replace(saved=world.checkpoint, jobs=jobs)
            elif self.variant == "go-back-by-hosts-that-cannot-open":
                world = world._replace(saved=world.checkpoint)
            elif not (self.variant == "empty-hosts-restore-unasked" and are_empty):
                return None
        head = Head(world.head.number + 1, world.starts + 1, None)
        disk = Disk(head.store, world.checkpoint, group, 1)
        return world._replace(
            disks=tuple(disk if host in group else old for host, old in enumerate(world.disks)),
            jobs=(*world.jobs, Job(*disk, head.number, "live")), head=head, starts=world.starts + 1)

    def steps(self, world):
        """Each step's name, and the world after it. That is None if a saved commit is lost."""
        by_stage = {"proposed": self.take_head, "live": self.work, "stopped": self.close_head,
                    "headless": self.read_head_again}
        for index, job in enumerate(world.jobs):
            if job.stage in by_stage:
                yield from by_stage[job.stage](world, index, job)
            if self.variant.startswith("go-back"):
                yield from self.go_back(world, index, job)
        if self.disks_fail:
            yield from self.faults(world)
        for group in GROUPS if world.starts < 2 else ():
            if after := self.open_store(world, group):
                yield f"{sorted(group)} promise an opening", after
            elif after := self.restore(world, group):
                yield f"{sorted(group)} restore", after

    def search(self):
        """The shortest history that loses a commit, or None. And the number of states."""
        job = Job(0, (), self.first_hosts, 1, 1, "live")
        start = World(self.first_disks, (job,), Head(1, 0, None), (), (), 0, 0, 0, None)
        came_from, queue = {start: None}, deque([start])
        while queue:
            world = queue.popleft()
            for name, after in self.steps(world):
                if after is None:
                    history = [name]
                    while came_from[world]:
                        world, name = came_from[world]
                        history.append(name)
                    return "; ".join(reversed(history)), len(came_from)
                if after not in came_from:
                    came_from[after] = world, name
                    queue.append(after)
        return None, len(came_from)


def holds(variant, is_deep):
    """A quick search of a rule that holds has fewer commits, and one size of the first job. In a
    quick search of going back no disk fails, and hosts are only silent."""
    is_quick = VARIANTS[variant] and not is_deep
    states = 0
    for size in (2,) if is_quick else (2, 3, 4):
        disks_fail = is_deep or not variant.startswith("go-back")
        model = Model(variant, frozenset(range(size)), 2 if is_quick else 3, disks_fail)
        loss, count = model.search()
        states += count
        if loss:
            print(f"{variant} loses a commit, from {size} hosts: {loss}")
            return False
    print(f"{variant} holds in {states} states")
    return True


if __name__ == "__main__":
    sys.exit([holds(each, "--deep" in sys.argv) for each in VARIANTS] != list(VARIANTS.values()))
