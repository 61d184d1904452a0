# Whole jobs of real workers on the simulated seams.
ea_library(sim_job SOURCES audit.cc client.cc client_overlap.cc client_phases.cc client_remake.cc cluster.cc fault_kinds.cc faults.cc
           ledger_loss.cc moments.cc nemesis.cc oracle.cc program.cc scenario.cc simulation.cc
           workload.cc
           DEPENDS ea_reopen ea_sim ea_worker)

add_executable(simulate campaign.cc main.cc)
target_link_libraries(simulate PRIVATE ea_sim_job CLI11::CLI11)
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

if(EPOCHARRAY_SANITIZE) # It makes a seed ten times dearer.
  add_test(NAME simulate COMMAND simulate --seeds 200 --processes 4 --quiet)
else()
  add_test(NAME simulate COMMAND simulate --seeds 2000 --processes 4 --require-rare-paths)
  add_test(NAME simulate_replays
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/replay.sh $<TARGET_FILE:simulate>)
  set_tests_properties(simulate_replays PROPERTIES LABELS computes)
endif()
set_tests_properties(simulate PROPERTIES LABELS computes PROCESSORS 4 COST 1000) # So it starts first.
add_dependencies(computing_tests simulate)
