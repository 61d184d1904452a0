add_subdirectory(programs)

add_executable(ledger_probe ledger_probe.cc)
target_include_directories(ledger_probe PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(ledger_probe PRIVATE ea_launcher_link ea_ledger)
add_executable(commit_probe commit_probe.cc)
target_link_libraries(commit_probe PRIVATE ea_api)
set_target_properties(ledger_probe commit_probe PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

add_executable(stand_ins stand_ins.cc)
target_link_libraries(stand_ins PRIVATE ea_launcher_link ea_ledger ea_membership)
set_target_properties(stand_ins PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

foreach(preloaded IN ITEMS die_at_fsync failing_reads failing_threads hold_calls late_errors
                           no_locks padded_writes scarce_memory user_quota)
  add_library(${preloaded} MODULE ${preloaded}.cc)
  set_target_properties(${preloaded} PROPERTIES
                        LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
endforeach()
