# The package is put together in BUILD/python, which can go on PYTHONPATH as it is.
if(NOT Python_EXECUTABLE AND EXISTS /usr/bin/python3)
  set(Python_EXECUTABLE /usr/bin/python3)
endif()
find_package(Python 3.9 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 2.10 REQUIRED CONFIG)
set(package ${PROJECT_BINARY_DIR}/python/epocharray)

Python_add_library(python_native MODULE WITH_SOABI native/arrays.cc native/errors.cc native/forks.cc
                   native/files.cc native/job.cc native/module.cc native/options.cc
                   native/science.cc native/session.cc)
target_link_libraries(python_native PRIVATE absl::cleanup ea_tree_tasks pybind11::headers)
target_compile_definitions(python_native PRIVATE EPOCHARRAY_VERSION="${PROJECT_VERSION}")
target_link_options(python_native PRIVATE -Wl,--exclude-libs,ALL)
set_target_properties(python_native PROPERTIES OUTPUT_NAME _native CXX_VISIBILITY_PRESET hidden
                      LIBRARY_OUTPUT_DIRECTORY ${package})

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/epocharray
     epocharray/*.py epocharray/*.pyi epocharray/py.typed)
foreach(source ${sources})
  add_custom_command(OUTPUT ${package}/${source} DEPENDS epocharray/${source}
    COMMAND ${CMAKE_COMMAND} -E copy ${CMAKE_CURRENT_SOURCE_DIR}/epocharray/${source}
            ${package}/${source})
endforeach()
list(TRANSFORM sources PREPEND ${package}/)
add_custom_target(python_package ALL DEPENDS python_native ${sources})
add_dependencies(products python_package)
