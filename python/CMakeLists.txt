# The package is put together in BUILD/python, which can go on PYTHONPATH as it is.
if(NOT Python_EXECUTABLE AND EXISTS /usr/bin/python3)
  set(Python_EXECUTABLE /usr/bin/python3)
endif()
find_package(Python 3.9 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 2.10 REQUIRED CONFIG)
set(package ${PROJECT_BINARY_DIR}/python/epocharray)

# Two extensions. _native has the array, and exports it to _science, which has the files and the tree
# codes. Python imports the second only when it is needed, since it loads HDF5 and CFITSIO.
add_library(python_native SHARED native/arrays.cc native/buffers.cc native/errors.cc native/forks.cc
            native/job.cc native/module.cc native/session.cc native/store.cc native/chunks.cc
            ${PROJECT_SOURCE_DIR}/dataflow/tables/chunk_grid.cc)
ea_export_parts(python_native ea_api)
target_link_libraries(python_native PRIVATE absl::cleanup ea_api ea_reading)
target_include_directories(python_native PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_definitions(python_native PRIVATE EPOCHARRAY_VERSION="${PROJECT_VERSION}")
target_link_options(python_native PRIVATE -Wl,-Bsymbolic-functions)

add_library(python_science MODULE native/files.cc native/in_process.cc native/neighbours.cc
            native/options.cc native/science.cc)
target_link_libraries(python_science PRIVATE python_native ea_launcher_link ea_tree_tasks)
target_link_options(python_science PRIVATE -Wl,--exclude-libs,ALL)

foreach(extension native science)
  target_link_libraries(python_${extension} PRIVATE pybind11::headers Python::Module)
  set_target_properties(python_${extension} PROPERTIES
    PREFIX "" OUTPUT_NAME _${extension} SUFFIX .${Python_SOABI}.so CXX_VISIBILITY_PRESET hidden
    LIBRARY_OUTPUT_DIRECTORY ${package} BUILD_RPATH_USE_ORIGIN ON)
endforeach()

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/epocharray
     epocharray/*.py epocharray/*.pyi epocharray/py.typed)
foreach(source ${sources})
  add_custom_command(OUTPUT ${package}/${source} DEPENDS epocharray/${source}
    COMMAND ${CMAKE_COMMAND} -E copy ${CMAKE_CURRENT_SOURCE_DIR}/epocharray/${source}
            ${package}/${source})
endforeach()
list(TRANSFORM sources PREPEND ${package}/)
add_custom_target(python_package ALL DEPENDS python_native python_science ${sources})
add_dependencies(products python_package)

# Python looks here by itself if the prefix is ~/.local or a virtual environment.
install(FILES ${sources} $<TARGET_FILE:python_native> $<TARGET_FILE:python_science> DESTINATION
        lib/python${Python_VERSION_MAJOR}.${Python_VERSION_MINOR}/site-packages/epocharray)
