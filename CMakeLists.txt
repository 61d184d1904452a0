cmake_minimum_required(VERSION 3.25)
project(epocharray VERSION 0.3.0 LANGUAGES C CXX)

include(cmake/Settings.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Libraries.cmake)

# From the bottom up: each folder depends only on those before it.
add_subdirectory(src)
add_subdirectory(dataflow)
add_subdirectory(trees)
add_subdirectory(bench/measure)
add_subdirectory(bench/array)
add_subdirectory(bench/job)
add_subdirectory(bench/failover)
add_subdirectory(bench/checkpoint)
add_subdirectory(bench/par)
add_subdirectory(cli)
add_subdirectory(lib)
if(EPOCHARRAY_PYTHON AND NOT EPOCHARRAY_SANITIZE) # An interpreter can't load a sanitizer late.
  add_subdirectory(python)
endif()
if(NOT EPOCHARRAY_SANITIZE) # Their figures would mean nothing.
  add_subdirectory(bench/micro)
  add_subdirectory(bench/slices)
endif()
add_subdirectory(bench/peers)
add_subdirectory(examples)

if(EPOCHARRAY_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
