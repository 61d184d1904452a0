# Each TEST in here is the program of a whole job. CTest does not run it; pytest does, in each worker.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(worker_programs ${sources})
target_link_libraries(worker_programs PRIVATE ea_fof ea_gravity ea_knn ea_pairs ea_tree_files ea_tree_motion epocharray GTest::gmock GTest::gtest_main)
set_target_properties(worker_programs PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
