# Whole jobs of real workers on the simulated seams.
ea_library(sim_job SOURCES audit.cc checkpoint_audit.cc client.cc client_overlap.cc client_phases.cc client_remake.cc cluster.cc fault_kinds.cc faults.cc
           ledger_loss.cc moments.cc nemesis.cc oracle.cc program.cc scenario.cc simulation.cc
           block_bytes.cc opening_audit.cc workload.cc
           DEPENDS ea_reopen ea_sim ea_worker)
target_compile_definitions(ea_sim_job PRIVATE PAGES_PER_BLOCK=1)

add_executable(simulate campaign.cc main.cc)
target_link_libraries(simulate PRIVATE ea_sim_job CLI11::CLI11)
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

# Blocks of several pages are dearer to simulate, but only they can be read in part.
add_executable(simulate_pages block_bytes.cc campaign.cc main.cc)
target_compile_definitions(simulate_pages PRIVATE PAGES_PER_BLOCK=4)
target_link_libraries(simulate_pages PRIVATE ea_sim_job CLI11::CLI11)
set_target_properties(simulate_pages PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

if(EPOCHARRAY_SANITIZE) # It makes a seed ten times dearer.
  add_test(NAME simulate COMMAND simulate --seeds 200 --processes 4 --quiet)
  add_test(NAME simulate_pages COMMAND simulate_pages --seeds 10 --processes 1 --quiet)
else()
  add_test(NAME simulate COMMAND simulate --seeds 2000 --processes 4 --require-rare-paths)
  add_test(NAME simulate_pages COMMAND simulate_pages --seeds 100 --processes 1 --quiet)
  add_test(NAME simulate_checkpoints COMMAND simulate --checkpoints --seeds 200 --processes 1 --quiet)
  add_test(NAME simulate_replays
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/replay.sh $<TARGET_FILE:simulate>)
  set_tests_properties(simulate_checkpoints simulate_replays PROPERTIES LABELS computes)
endif()
set_tests_properties(simulate PROPERTIES LABELS computes PROCESSORS 4 COST 1000) # So it starts first.
set_tests_properties(simulate_pages PROPERTIES LABELS computes)
add_dependencies(computing_tests simulate simulate_pages)
