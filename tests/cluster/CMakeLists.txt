add_subdirectory(programs)

add_executable(ledger_probe ledger_probe.cc)
target_include_directories(ledger_probe PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(ledger_probe PRIVATE ea_launcher_link ea_ledger)
set_target_properties(ledger_probe PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

add_library(hold_calls MODULE hold_calls.cc)
set_target_properties(hold_calls PROPERTIES
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
