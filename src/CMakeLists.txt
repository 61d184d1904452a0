# From the bottom up: each folder includes only those before it. tests/layers checks that, and
# docs/architecture.md tells what is in each.
add_subdirectory(base)        # ids, containers, checksums, settings, counters and the log
add_subdirectory(io)          # coroutines, and the interfaces to the outside world
add_subdirectory(platform)    # those interfaces on Linux
add_subdirectory(rpc)         # messages, and calls between workers
add_subdirectory(storage)     # one worker's memory and disk
add_subdirectory(ledger)      # the record of the last commit, and what keeps it
add_subdirectory(cluster)     # what all workers agree on: members, placement, arrays
add_subdirectory(checkpoint)  # copies of a commit in a folder that all hosts share
add_subdirectory(data)        # reads, writes and parallel loops within an epoch
add_subdirectory(recovery)    # block reports, repair, and a new ledger from the disks
add_subdirectory(commit)      # the steps of a sync
add_subdirectory(worker)      # the process that joins those parts
add_subdirectory(monitoring)  # status, progress and reports
add_subdirectory(launcher)    # starts and watches the workers and etcd
add_subdirectory(api)         # the public headers' implementation
add_subdirectory(inspection)  # ls and verify
