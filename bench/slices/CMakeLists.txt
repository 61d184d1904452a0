add_executable(slices slices.cc)
target_link_libraries(slices PRIVATE epocharray)
set_target_properties(slices PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
