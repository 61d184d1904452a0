# The package is put together in BUILD/python, which can go on PYTHONPATH as it is.
if(NOT Python_EXECUTABLE AND EXISTS /usr/bin/python3)
  set(Python_EXECUTABLE /usr/bin/python3)
endif()
find_package(Python 3.9 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 2.10 REQUIRED CONFIG)
file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/epocharray
     epocharray/*.py epocharray/*.pyi epocharray/py.typed)

# Two extensions. _native has the array, and exports it to _science, which has the files and the tree
# codes. Python imports the second only when it is needed, since it loads HDF5 and CFITSIO.
# The further arguments are the targets with the headers of Python and pybind11.
function(ea_python_package name suffix)
  set(package ${PROJECT_BINARY_DIR}/${name}/epocharray)
  add_library(${name}_native SHARED native/arrays.cc native/buffers.cc native/errors.cc
              native/forks.cc native/job.cc native/module.cc native/session.cc native/store.cc
              native/chunks.cc ${PROJECT_SOURCE_DIR}/dataflow/tables/chunk_grid.cc)
  ea_export_parts(${name}_native ea_api)
  target_link_libraries(${name}_native PRIVATE absl::cleanup ea_api ea_reading)
  target_include_directories(${name}_native PRIVATE ${PROJECT_SOURCE_DIR})
  target_compile_definitions(${name}_native PRIVATE EPOCHARRAY_VERSION="${PROJECT_VERSION}")
  target_link_options(${name}_native PRIVATE -Wl,-Bsymbolic-functions)

  add_library(${name}_science MODULE native/files.cc native/in_process.cc native/neighbours.cc
              native/meshes.cc native/options.cc native/science.cc)
  target_link_libraries(${name}_science PRIVATE ${name}_native ea_launcher_link ea_tree_tasks)
  target_link_options(${name}_science PRIVATE -Wl,--exclude-libs,ALL)

  foreach(extension native science)
    target_link_libraries(${name}_${extension} PRIVATE ${ARGN})
    set_target_properties(${name}_${extension} PROPERTIES
      PREFIX "" OUTPUT_NAME _${extension} SUFFIX ${suffix} CXX_VISIBILITY_PRESET hidden
      LIBRARY_OUTPUT_DIRECTORY ${package} BUILD_RPATH_USE_ORIGIN ON)
  endforeach()

  foreach(source ${sources})
    add_custom_command(OUTPUT ${package}/${source} DEPENDS epocharray/${source}
      COMMAND ${CMAKE_COMMAND} -E copy ${CMAKE_CURRENT_SOURCE_DIR}/epocharray/${source}
              ${package}/${source})
  endforeach()
  list(TRANSFORM sources PREPEND ${package}/)
  add_custom_target(${name}_package ALL DEPENDS ${name}_native ${name}_science ${sources})
endfunction()

ea_python_package(python .${Python_SOABI}.so pybind11::headers Python::Module)
add_dependencies(products python_package)

# For scripts/run-tests, which gives the folders of another Python's headers.
if(EPOCHARRAY_OTHER_PYTHON_HEADERS)
  add_library(other_python_headers INTERFACE)
  target_include_directories(other_python_headers SYSTEM INTERFACE
                             ${EPOCHARRAY_OTHER_PYTHON_HEADERS})
  ea_python_package(other_python .so other_python_headers)
  set_target_properties(other_python_native other_python_science other_python_package PROPERTIES
                        EXCLUDE_FROM_ALL ON EXPORT_COMPILE_COMMANDS OFF)
endif()

# Python looks here by itself if the prefix is ~/.local or a virtual environment.
list(TRANSFORM sources PREPEND ${PROJECT_BINARY_DIR}/python/epocharray/)
install(FILES ${sources} $<TARGET_FILE:python_native> $<TARGET_FILE:python_science> DESTINATION
        lib/python${Python_VERSION_MAJOR}.${Python_VERSION_MINOR}/site-packages/epocharray)
