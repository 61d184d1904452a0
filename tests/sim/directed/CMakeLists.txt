# Simulated jobs whose phases and faults are written out by hand. See script.h.
ea_test(sim_directed_test COMPUTES SHARDS 6
        SOURCES commits_test.cc deltas_test.cc disks_test.cc history_test.cc leases_test.cc long_lists_test.cc lost_extents_test.cc
        checkpoints_test.cc derived_test.cc drains_test.cc membership_test.cc
        reads_test.cc reopen_test.cc repair_test.cc replay_test.cc retries_test.cc recovery_test.cc script.cc
        early_suspicion_test.cc failures_test.cc full_disks_test.cc
        runs_test.cc scrub_test.cc sharing_test.cc stealing_test.cc
        racks_test.cc sickness_test.cc moves_test.cc queues_test.cc resends_test.cc
        weights_test.cc writes_test.cc DEPENDS ea_sim_job)

ea_test(sim_quotas_test COMPUTES SHARDS 6 SOURCES quotas_test.cc script.cc DEPENDS ea_sim_job)

ea_test(sim_large_cluster_test COMPUTES SOURCES large_cluster_test.cc starvation_test.cc script.cc
        DEPENDS ea_sim_job)

ea_test(sim_codec_test COMPUTES SOURCES codec_test.cc script.cc DEPENDS ea_sim_job)
set(fastest_kernels _ZN10epocharray5codec15fastest_kernelsEv)
target_compile_definitions(sim_codec_test PRIVATE FASTEST_KERNELS="${fastest_kernels}")
target_link_options(sim_codec_test PRIVATE -Wl,--wrap=${fastest_kernels})
