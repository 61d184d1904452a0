# The launchers' state machine (src/ledger/agent/ledger_agent.h) against a model of etcd.
add_executable(simulate_launchers etcd_model.cc faults.cc main.cc sim_hosts.cc)
target_link_libraries(simulate_launchers PRIVATE ea_ledger_agent ea_sim CLI11::CLI11)
set_target_properties(simulate_launchers PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
if(EPOCHARRAY_SANITIZE)
  add_test(NAME simulate_launchers COMMAND simulate_launchers --seeds 10)
else()
  add_test(NAME simulate_launchers COMMAND simulate_launchers --seeds 420)
endif()
set_tests_properties(simulate_launchers PROPERTIES LABELS computes)
add_dependencies(computing_tests simulate_launchers)
