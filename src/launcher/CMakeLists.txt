# Workers link this part alone.
ea_library(launcher_link
  SOURCES link/checked_json.cc link/command.cc link/folder_checks.cc link/host_resources.cc
          link/job_options.cc link/launcher_link.cc link/reserve.cc link/secret.cc link/starts.cc
          link/checkpoint_requests.cc link/lease_holder.cc link/rollback_mark.cc link/store_folder.cc
          link/drain_request.cc link/linked_folders.cc link/file_states.cc
          link/file_systems.cc link/loaded_code.cc link/named_outputs.cc
  DEPENDS ea_checkpoint_format ea_platform ea_status ea_store absl::strings OpenSSL::SSL
          ${CMAKE_DL_LIBS})

ea_library(launch
  SOURCES checkpoint_watch.cc code_watch.cc folder_listing.cc folder_watch.cc
          end_verdict.cc holdings.cc local_cluster.cc lost_ledger.cc older_store.cc
          process.cc superseded_disks.cc supervisor.cc way_back.cc write_notifier.cc
  DEPENDS ea_checkpoint ea_display ea_launcher_link ea_ledger ea_reopen)

ea_library(hosts
  SOURCES hosts/etcd_process.cc hosts/host_folder.cc hosts/host_launcher.cc hosts/host_list.cc
          hosts/host_drain.cc hosts/job_status.cc hosts/other_hosts.cc hosts/real_ledger_env.cc
          hosts/folder_home.cc hosts/former_names.cc hosts/medium.cc
  DEPENDS ea_launch ${CMAKE_DL_LIBS})

# The command finds this library in ../lib. Every child of a worker loads it, so it has no sanitizer,
# and not even C++'s runtime.
add_library(hook MODULE hook/hook.cc)
target_include_directories(hook PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(hook PRIVATE -fno-sanitize=all -fno-exceptions)
target_link_libraries(hook PRIVATE ${CMAKE_DL_LIBS} Threads::Threads)
target_link_options(hook PRIVATE -fno-sanitize=all -Wl,--as-needed)
set_target_properties(hook PROPERTIES OUTPUT_NAME epocharray_hook LINKER_LANGUAGE C
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
add_dependencies(ea_launch hook)
install(TARGETS hook LIBRARY DESTINATION lib)
