# Measurements of single parts, which the journal quotes: cmake --build build --target NAME
foreach(name cache_hits cache_traces store_io transport)
  add_executable(${name} EXCLUDE_FROM_ALL ${name}.cc)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ea_cache ea_io_real ea_store CLI11::CLI11)
endforeach()
add_executable(compression EXCLUDE_FROM_ALL compression.cc)
target_link_libraries(compression PRIVATE ea_codec ea_io ea_tree_kernels)
