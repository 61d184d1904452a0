# The launchers' state machine (src/ledger/agent/ledger_agent.h) against a model of etcd.
add_library(ea_sim_launchers STATIC etcd_model.cc sim_hosts.cc)
target_link_libraries(ea_sim_launchers PUBLIC ea_ledger_agent ea_reopen ea_sim)
ea_test(sim_search_test COMPUTES SOURCES added_hosts_test.cc going_back_test.cc search_test.cc silent_hosts_test.cc
        DEPENDS ea_sim_launchers)

ea_test(sim_stalls_test COMPUTES SOURCES stalls_test.cc DEPENDS ea_sim_launchers)

add_executable(simulate_launchers faults.cc main.cc)
target_link_libraries(simulate_launchers PRIVATE ea_sim_launchers CLI11::CLI11)
set_target_properties(simulate_launchers PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
if(EPOCHARRAY_SANITIZE)
  add_test(NAME simulate_launchers COMMAND simulate_launchers --seeds 10)
else()
  add_test(NAME simulate_launchers COMMAND simulate_launchers --seeds 420)
endif()
set_tests_properties(simulate_launchers PROPERTIES LABELS computes)
add_dependencies(computing_tests simulate_launchers)
