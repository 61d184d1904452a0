# One test program for each folder of src/.
ea_test(api_test SOURCES api/save_gate_test.cc DEPENDS ea_api)
ea_test(cache_test SOURCES cache/cache_test.cc cache/replacement_test.cc DEPENDS ea_cache)
ea_test(claims_test SOURCES claims/claim_map_test.cc claims/extent_table_test.cc
        claims/strides_test.cc DEPENDS ea_claims ea_sim)
ea_test(codec_test COMPUTES SOURCES codec/image_test.cc DEPENDS ea_codec)
ea_test(file_disk_test SOURCES io/file_disk_test.cc DEPENDS ea_io_real)
ea_test(io_test SOURCES io/buffer_pool_test.cc io/real_loop_test.cc io/task_test.cc
        DEPENDS ea_io_real)
ea_test(hosts_test SOURCES hosts/host_list_test.cc hosts/ports_test.cc DEPENDS ea_hosts)
ea_test(ledger_test SOURCES ledger/contract_test.cc ledger/etcd_ledger_test.cc
        ledger/ledger_folder_test.cc ledger/record_split_test.cc DEPENDS ea_hosts)
ea_test(store_test SOURCES store/faults_test.cc store/real_files_test.cc store/space_test.cc
        store/workload.cc DEPENDS ea_store ea_sim ea_io_real)
if(NOT EPOCHARRAY_SANITIZE STREQUAL "thread") # These are long, and have one thread.
  ea_test(gravity_test COMPUTES SHARDS 8 SOURCES gravity/solver_test.cc
          DEPENDS ea_gravity_kernels)
  ea_test(periodic_test COMPUTES SHARDS 6 SOURCES gravity/periodic_test.cc
          DEPENDS ea_gravity_kernels)
  ea_test(softening_test COMPUTES SOURCES gravity/softening_test.cc DEPENDS ea_gravity_kernels)
  ea_test(store_crash_test COMPUTES SHARDS 3 SOURCES store/crash_test.cc store/workload.cc
          DEPENDS ea_store ea_sim)
endif()
ea_test(tcp_test SOURCES tcp/calls_test.cc tcp/connections_test.cc tcp/framing_test.cc
        tcp/segments.cc tcp/small_reads_test.cc tcp/strangers_test.cc DEPENDS ea_io_real)
ea_test(trees_test COMPUTES SHARDS 4 SOURCES trees/local_tree_test.cc trees/space_test.cc
        trees/traversal_test.cc DEPENDS ea_knn_kernels)
ea_test(exact_sum_test SOURCES trees/exact_sum_test.cc DEPENDS ea_tree_passes)
ea_test(tiles_test COMPUTES SOURCES trees/tiles_test.cc DEPENDS ea_fof ea_pairs)
ea_test(sort_plan_test SOURCES trees/sort_plan_test.cc trees/halo_readers_test.cc
        DEPENDS ea_tree_sort)
ea_test(units_test SOURCES trees/units_test.cc DEPENDS ea_tree_tables)
ea_test(launch_test SOURCES launch/host_resources_test.cc DEPENDS ea_launcher_link)
ea_test(base_test SOURCES base/files_test.cc base/interval_set_test.cc base/run_list_test.cc
        DEPENDS ea_base)
ea_test(membership_test SOURCES membership/roster_test.cc membership/transitions_test.cc
        DEPENDS ea_membership)
ea_test(metadata_test SOURCES metadata/metadata_test.cc DEPENDS ea_metadata)
ea_test(ownership_test SOURCES ownership/layout_test.cc ownership/ownership_map_test.cc
        DEPENDS ea_ownership ea_sim)
ea_test(reopen_test COMPUTES SOURCES reopen/reopen_plan_test.cc DEPENDS ea_reopen)
ea_test(stealing_test SOURCES stealing/deal_test.cc DEPENDS ea_stealing)
ea_test(sync_test SOURCES sync/changes_test.cc sync/save_poll_test.cc DEPENDS ea_sync)
ea_test(observe_test SOURCES observe/observe_test.cc DEPENDS ea_observe ea_recorder)
ea_test(fetch_test SOURCES fetch/hot_blocks_test.cc fetch/relay_tree_test.cc DEPENDS ea_fetch)
ea_test(view_test SOURCES view/scatter_order_test.cc DEPENDS ea_view)
ea_test(write_test SOURCES write/drafts_test.cc DEPENDS ea_write)
if(NOT EPOCHARRAY_SANITIZE) # It steps through every instruction of a process.
  ea_test(sharing_test SOURCES sharing/directory_test.cc DEPENDS ea_io_real ea_sharing ea_sim)
endif()
