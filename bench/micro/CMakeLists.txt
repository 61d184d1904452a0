# Measurements of single parts, which the journal quotes. They are not installed, but `make test`
# builds them, so that they keep up with the parts.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
function(ea_micro_benchmark name)
  add_executable(${name} ${name}.cc)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ea_bench_measure ${ARGN})
endfunction()

ea_micro_benchmark(cache_hits ea_cache)
ea_micro_benchmark(cache_traces ea_cache)
ea_micro_benchmark(store_io ea_platform ea_store CLI11::CLI11)
ea_micro_benchmark(transport ea_platform CLI11::CLI11)
ea_micro_benchmark(compression ea_codec ea_io ea_tree_memory)
ea_micro_benchmark(metadata_at_scale ea_metadata ea_platform ea_tree_sort CLI11::CLI11)
