# The folders here mirror those of src/, and then dataflow/ and trees/.
ea_test(api_test SOURCES api/save_gate_test.cc api/told_ranks_test.cc DEPENDS ea_api)
ea_test(cache_test SOURCES storage/cache/cache_test.cc storage/cache/replacement_test.cc
        DEPENDS ea_cache)
ea_test(checkpoint_format_test SOURCES checkpoint/format/format_test.cc
        checkpoint/format/heads_test.cc
        DEPENDS ea_checkpoint_format ea_platform)
ea_test(claims_test SOURCES data/claims/claim_map_test.cc storage/spill/extent_table_test.cc
        data/claims/strides_test.cc DEPENDS ea_claims ea_sim)
ea_test(codec_test COMPUTES SOURCES storage/codec/encoded_block_test.cc DEPENDS ea_codec)
ea_test(file_disk_test SOURCES platform/disk/file_disk_test.cc DEPENDS ea_platform)
ea_test(https_test SOURCES platform/https/guarded_port_test.cc DEPENDS ea_https)
ea_test(io_test SOURCES io/buffer_pool_test.cc platform/loop/real_loop_test.cc io/task_test.cc
        DEPENDS ea_platform)
ea_test(hosts_test SOURCES launcher/hosts/host_list_test.cc launcher/hosts/medium_test.cc
        launcher/hosts/ports_test.cc DEPENDS ea_hosts)
ea_test(ledger_test SOURCES ledger/backends/contract_test.cc
        ledger/backends/damaged_member_test.cc ledger/backends/etcd_ledger_test.cc
        ledger/backends/ledger_folder_test.cc
        ledger/backends/patches_test.cc ledger/backends/record_split_test.cc
        ledger/backends/relay_test.cc ledger/record/ledger_client_test.cc
        ledger/record/ledger_pool_test.cc DEPENDS ea_hosts ea_sim)
ea_test(store_test SOURCES storage/store/faults_test.cc storage/store/real_files_test.cc
        storage/store/deltas_test.cc storage/store/pages_test.cc
        storage/store/space_test.cc storage/store/workload.cc DEPENDS ea_store ea_sim ea_platform)
if(NOT EPOCHARRAY_SANITIZE STREQUAL "thread") # These are long, and have one thread.
  ea_test(gravity_test COMPUTES SHARDS 8 SOURCES trees/gravity/solver_test.cc
          DEPENDS ea_gravity_kernels)
  ea_test(periodic_test COMPUTES SHARDS 6 SOURCES trees/gravity/periodic_test.cc
          DEPENDS ea_gravity_kernels)
  ea_test(accuracy_test COMPUTES SHARDS 2 SOURCES trees/gravity/accuracy_test.cc
          DEPENDS ea_gravity_kernels)
  ea_test(softening_test COMPUTES SOURCES trees/gravity/softening_test.cc
          DEPENDS ea_gravity_kernels)
  ea_test(store_crash_test COMPUTES SHARDS 3 SOURCES storage/store/crash_test.cc
          storage/store/workload.cc DEPENDS ea_store ea_sim)
endif()
ea_test(tcp_test SOURCES platform/loop/desk_test.cc
        platform/tcp/calls_test.cc platform/tcp/connections_test.cc
        platform/tcp/framing_test.cc platform/tcp/segments.cc platform/udp/small_reads_test.cc
        platform/tcp/hidden_ports.cc platform/tcp/names_test.cc
        platform/tcp/unproven_sockets_test.cc DEPENDS ea_platform)
ea_test(trees_test COMPUTES SHARDS 4 SOURCES trees/local_tree_test.cc trees/space_test.cc
        trees/traversal_test.cc DEPENDS ea_knn_kernels)
ea_test(file_checksum_test SOURCES dataflow/formats/file_checksum_test.cc DEPENDS ea_formats)
ea_test(exact_sum_test SOURCES dataflow/passes/exact_sum_test.cc DEPENDS ea_passes)
ea_test(lines_test SOURCES trees/fft/lines_test.cc DEPENDS ea_fft_lines)
ea_test(remainders_test SOURCES trees/remainders_test.cc DEPENDS ea_pairs)
ea_test(pace_test COMPUTES SOURCES trees/gravity/forecast_test.cc trees/gravity/leapfrog_test.cc
        trees/gravity/pace_test.cc trees/gravity/save_clock_test.cc DEPENDS ea_gravity)
ea_test(force_log_test SOURCES trees/force_log_test.cc DEPENDS ea_gravity)
ea_test(tiles_test COMPUTES SOURCES trees/tiles_test.cc DEPENDS ea_fof ea_pairs)
ea_test(sort_plan_test SOURCES trees/sort_plan_test.cc trees/halo_readers_test.cc
        DEPENDS ea_tree_sort)
ea_test(point_decoder_test SOURCES trees/point_decoder_test.cc DEPENDS ea_tree_files)
ea_test(units_test SOURCES dataflow/tables/units_test.cc DEPENDS ea_tables)
ea_test(launch_test SOURCES launcher/link/command_test.cc launcher/link/host_resources_test.cc
        launcher/link/lease_holder_test.cc
        launcher/link/starts_test.cc launcher/lost_ledger_test.cc
        launcher/write_notifier_test.cc DEPENDS ea_launch)
ea_test(base_test SOURCES base/files_test.cc base/interval_set_test.cc base/run_list_test.cc
        DEPENDS ea_base)
ea_test(membership_test SOURCES rpc/roster_test.cc ledger/record/runs_test.cc
        ledger/record/listed_hosts_test.cc ledger/record/quorum_test.cc
        ledger/record/invariants_test.cc ledger/record/transitions_test.cc
        DEPENDS ea_membership)
ea_test(agent_test SOURCES ledger/agent/peer_table_test.cc ledger/agent/reconfiguration_test.cc
        DEPENDS ea_ledger_agent)
ea_test(health_test SOURCES cluster/health/awaited_test.cc cluster/health/debts_test.cc
        cluster/health/scales_test.cc
        ledger/record/sick_leave_test.cc rpc/call_times_test.cc DEPENDS ea_health ea_sim)
ea_test(metadata_test SOURCES cluster/metadata/metadata_test.cc DEPENDS ea_metadata)
ea_test(ownership_test SOURCES cluster/ownership/herd_test.cc cluster/ownership/layout_test.cc
        cluster/ownership/ownership_map_test.cc DEPENDS ea_ownership ea_sim ea_ledger_record)
ea_test(reopen_test COMPUTES SOURCES recovery/reopen/job_racks_test.cc recovery/reopen/opening_test.cc
        recovery/reopen/reopen_plan_test.cc DEPENDS ea_reopen)
ea_test(inspection_test COMPUTES SOURCES inspection/disk_audit_test.cc inspection/store_test.cc
        DEPENDS ea_inspection)
ea_test(updates_test COMPUTES SOURCES data/accumulate/updates_test.cc DEPENDS ea_accumulate)
ea_test(stealing_test SOURCES data/stealing/assignment_test.cc data/stealing/victims_test.cc
        DEPENDS ea_stealing)
ea_test(sync_test SOURCES cluster/collectives/changes_test.cc commit/pace_test.cc
        commit/save_poll_test.cc
        DEPENDS ea_commit)
ea_test(setup_test SOURCES worker/setup_test.cc DEPENDS ea_worker)
ea_test(monitoring_test SOURCES monitoring/monitoring_test.cc DEPENDS ea_display ea_recorder)
ea_test(fetch_test
        SOURCES data/fetch/hot_blocks_test.cc data/fetch/line_cache_test.cc
                data/fetch/relay_tree_test.cc
        DEPENDS ea_fetch ea_ledger_record ea_sim)
ea_test(memory_test SOURCES data/memory_test.cc DEPENDS ea_data ea_sim)
ea_test(resend_test SOURCES rpc/call_log_test.cc rpc/flow_judge_test.cc DEPENDS ea_rpc)
ea_test(view_test SOURCES data/view/scatter_order_test.cc DEPENDS ea_view)
ea_test(write_test SOURCES data/write/dirty_blocks_test.cc DEPENDS ea_write)
if(NOT EPOCHARRAY_SANITIZE) # It steps through every instruction of a process.
  ea_test(sharing_test SOURCES data/sharing/directory_test.cc DEPENDS ea_platform ea_sharing ea_sim)
endif()
