# The simulated forms of the seams.
ea_library(sim SOURCES links.cc sim_disk.cc sim_folder.cc sim_ledger.cc sim_network.cc sim_shared_memory.cc
           sim_socket.cc world.cc DEPENDS ea_io fmt::fmt)
target_include_directories(ea_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
ea_test(sim_seams_test SOURCES seams_test.cc DEPENDS ea_sim)
if(NOT EPOCHARRAY_SANITIZE STREQUAL "thread") # A simulated job has only one thread to watch.
  add_subdirectory(job)
  add_subdirectory(launchers)
endif()
if(NOT EPOCHARRAY_SANITIZE) # They would take too long.
  add_subdirectory(directed)
  add_test(NAME planted_bugs_apply COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/planted/check_patches.sh)
endif()
