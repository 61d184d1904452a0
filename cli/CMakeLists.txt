add_executable(epocharray_cli main.cc options.cc point_options.cc temporary_store.cc
  worker_program.cc commands/checkpoint.cc commands/drain.cc
  commands/bench_array.cc commands/bench_job.cc commands/bench_par.cc commands/drop.cc
  commands/files.cc commands/knn.cc commands/ls.cc commands/nbody.cc commands/run.cc
  commands/discard.cc commands/searches.cc commands/status.cc commands/verify.cc
  commands/meshes.cc lpt_options.cc)
set_target_properties(epocharray_cli PROPERTIES OUTPUT_NAME epocharray)
target_include_directories(epocharray_cli PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_definitions(epocharray_cli PRIVATE EPOCHARRAY_VERSION="${PROJECT_VERSION}")
target_link_libraries(epocharray_cli PRIVATE absl::strings CLI11::CLI11 ea_bench_array ea_bench_failover
                      ea_bench_job ea_bench_par ea_hosts ea_inspection ea_launch ea_display
                      ea_bench_checkpoint ea_tree_tasks)
add_dependencies(products epocharray_cli)
