find_package(GTest REQUIRED)

# The programs of all tests with the label `computes`. Those use no real clock, so no load can fail
# them, and scripts/run-tests runs them in the background.
add_custom_target(computing_tests)

# ea_test(NAME [COMPUTES] [SHARDS N] SOURCES ... DEPENDS ...) makes a GoogleTest program, and has
# CTest run it. A long one is run as N shards, side by side.
function(ea_test name)
  cmake_parse_arguments(ARG "COMPUTES" "SHARDS" "SOURCES;DEPENDS" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${ARG_DEPENDS} GTest::gmock GTest::gtest_main)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  if(ARG_SHARDS)
    foreach(shard RANGE 1 ${ARG_SHARDS})
      math(EXPR index "${shard} - 1")
      add_test(NAME ${name}_${shard} COMMAND ${name})
      set_tests_properties(${name}_${shard} PROPERTIES
                           ENVIRONMENT "GTEST_TOTAL_SHARDS=${ARG_SHARDS};GTEST_SHARD_INDEX=${index}")
      list(APPEND tests ${name}_${shard})
    endforeach()
  else()
    add_test(NAME ${name} COMMAND ${name})
    set(tests ${name})
  endif()
  if(ARG_COMPUTES)
    add_dependencies(computing_tests ${name})
    set_tests_properties(${tests} PROPERTIES LABELS computes)
  endif()
endfunction()

add_subdirectory(unit)
add_subdirectory(sim)
add_subdirectory(model)
if(EPOCHARRAY_FUZZ)
  add_subdirectory(fuzz)
endif()
add_subdirectory(promises)
add_subdirectory(cluster)
