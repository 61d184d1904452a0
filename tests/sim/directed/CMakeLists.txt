# Simulated jobs whose phases and faults are written out by hand. See script.h.
ea_test(sim_directed_test SOURCES commits_test.cc disks_test.cc leases_test.cc membership_test.cc
        reads_test.cc repair_test.cc replay_test.cc script.cc writes_test.cc DEPENDS ea_sim_job)
