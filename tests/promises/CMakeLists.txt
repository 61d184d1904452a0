# A client of the public API alone. It is a product, so that soak.py runs after `make`.
add_executable(promise-client client/attempt.cc client/cells.cc client/crowd.cc client/main.cc client/operations.cc
                              client/record.cc)
target_link_libraries(promise-client PRIVATE epocharray CLI11::CLI11 fmt::fmt)
add_dependencies(products promise-client)

add_executable(slow-switch slow_switch.cc)
set_target_properties(slow-switch PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
