"""Running the TESTs of programs/ as jobs. Those of the suite Driven need a test to steer them."""

import subprocess

from harness import SANITIZED, TEST_PROGRAMS, allocated_bytes

BINARY = TEST_PROGRAMS / "worker_programs"
KIB, MIB = 1 << 10, 1 << 20


def self_contained():
    """The names of those that only need to be run."""
    listing = subprocess.check_output([BINARY, "--gtest_list_tests", "--gtest_filter=-Driven.*"],
                                      text=True)
    names, suite = [], ""
    for line in listing.splitlines():
        if line.startswith(" "):
            names.append(suite + line.strip())
        else:
            suite = line
    return names


def command_line(name):
    return [BINARY, f"--gtest_filter={name}", "--gtest_brief=1", "--gtest_catch_exceptions=0"]


def environment(**parameters):
    """The tests change these between the launches of one run, to steer them."""
    variables = {f"TEST_{name.upper()}": str(value) for name, value in parameters.items()}
    return variables | {"EPOCHARRAY_MAY_DIFFER": ",".join(variables)}


class Store:
    """A store on this host, and the options that all of its jobs share."""

    def __init__(self, start, path, workers=4, machines=2, cache=MIB, block_size=4 * KIB):
        self.path, self.workers, self.cache, self._start = path, workers, cache, start
        self.options = ["--dir", path, "--workers", workers, "--machines", machines,
                        "--cache", cache, "--block-size", block_size]
        if SANITIZED:  # These tests count aborts, and a sanitizer can stall a worker for long.
            self.options += ["--failure-timeout", 20]

    def run(self, name, *options, wrapper=(), **parameters):
        """Starts a job. Its program finds `parameters` in its environment.

        Unless an option says otherwise, it gives up a run that the test has killed or failed.
        """
        if not {"--resume", "--resume-changed", "--start-over", "--run"} & {
            *self.options,
            *options,
        }:
            options = "--start-over", *options
        return self._start("run", *self.options, *options, "--", *command_line(name),
                           env=environment(**parameters), wrapper=wrapper)

    def passes(self, name, *options, **parameters):
        """Runs a job to its end. Success alone would not show that there is a TEST of that name."""
        job = self.run(name, *options, **parameters).succeeds()
        assert "[  PASSED  ] 1 test" in job.stdout
        return job

    def command(self, name, *options):
        return self._start(name, "--dir", self.path, *options)

    def worker_folders(self):
        return sorted(self.path.glob("machine-*/worker-*"))

    def allocated_bytes(self):
        return allocated_bytes(self.path.rglob("*"))
