# The rivals of `bench read`. `make bench` installs what they need, and turns them on.
# They gain the comparison in docs/benchmarks.md, and are off since they need other systems'
# packages. No journal entry has this switch.
option(EPOCHARRAY_PEERS "Build the programs that measure other systems" OFF)
if(NOT EPOCHARRAY_PEERS)
  return()
endif()

set(MPI_CXX_SKIP_MPICXX ON)
find_package(MPI REQUIRED COMPONENTS CXX)
add_executable(global_arrays_reads global_arrays_reads.cc)
target_link_libraries(global_arrays_reads PRIVATE ea_bench_array MPI::MPI_CXX ga-openmpi
                      armci-openmpi scalapack-openmpi lapack blas gfortran mpi_mpifh)
add_executable(redis_reads redis_reads.cc)
target_link_libraries(redis_reads PRIVATE ea_bench_array hiredis)
set_target_properties(global_arrays_reads redis_reads PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
add_custom_target(peers DEPENDS global_arrays_reads redis_reads)
