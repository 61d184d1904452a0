# What `cmake --install` gives: the command, the headers, and four shared libraries that hide the
# internals. They are apart so that a program loads only what it uses. In particular one that uses
# only the array loads neither HDF5 nor CFITSIO, and may bring its own.
include(CMakePackageConfigHelpers)

set(headers ${CMAKE_INSTALL_INCLUDEDIR}/epocharray)

# Links an installed target with its final search path at once. Otherwise CMake pads the path with
# colons, to make room for that one, and the loader takes an empty entry for the working folder.
set(final_search_path BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH_USE_LINK_PATH ON)

# ea_shared_library(NAME FILE_NAME PARTS ... [USES ...]) makes a shared library of all objects of the
# static PARTS. USES are the shared libraries below it. They come first on the linker's command line,
# so that it takes from the static libraries only what those don't export.
function(ea_shared_library name file_name)
  cmake_parse_arguments(ARG "" "" "PARTS;USES" ${ARGN})
  add_library(${name} SHARED)
  ea_export_parts(${name} ${ARG_PARTS})
  target_link_libraries(${name} PRIVATE ${ARG_USES} ${ARG_PARTS})
  target_link_options(${name} PRIVATE -Wl,--as-needed)
  # Until version 1, each minor version may break programs that were built against another.
  set_target_properties(${name} PROPERTIES
    OUTPUT_NAME ${file_name} INSTALL_RPATH $ORIGIN ${final_search_path}
    VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
  add_dependencies(products ${name})
  install(TARGETS ${name} EXPORT targets)
endfunction()

get_property(tree_parts GLOBAL PROPERTY EA_NUMERIC_LIBRARIES)
list(REMOVE_ITEM tree_parts ea_passes ea_shuffle ea_tables ea_formats)
ea_shared_library(shared_core epocharray PARTS ea_api ea_reading)
ea_shared_library(shared_dataflow epocharray_dataflow PARTS ea_passes ea_shuffle ea_tables
                  USES shared_core)
ea_shared_library(shared_formats epocharray_formats PARTS ea_formats
                  USES shared_dataflow shared_core)
ea_shared_library(shared_trees epocharray_trees PARTS ${tree_parts}
                  USES shared_formats shared_dataflow shared_core)

# Users link this one target. With --as-needed, their program keeps only the libraries that it calls.
add_library(epocharray_shared INTERFACE)
target_link_libraries(epocharray_shared INTERFACE -Wl,--push-state,--as-needed shared_trees
                      shared_formats shared_dataflow -Wl,--pop-state shared_core)
target_compile_features(epocharray_shared INTERFACE cxx_std_20)
# trees/point.h guards its own rounding, but can't in a function with a `target` attribute.
target_compile_options(epocharray_shared INTERFACE
                       $<$<COMPILE_LANG_AND_ID:CXX,GNU,Clang>:-ffp-contract=off>)
set_target_properties(epocharray_shared PROPERTIES EXPORT_NAME epocharray)

set_target_properties(epocharray_cli PROPERTIES ${final_search_path})
install(TARGETS epocharray_cli)
install(TARGETS epocharray_shared EXPORT targets
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR} ${headers})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/epocharray/ DESTINATION ${headers})
# dataflow/ and trees/ install their own headers beside those.

set(package ${CMAKE_INSTALL_LIBDIR}/cmake/epocharray)
install(EXPORT targets NAMESPACE epocharray:: FILE epocharrayTargets.cmake DESTINATION ${package})
configure_package_config_file(epocharrayConfig.cmake.in epocharrayConfig.cmake
                              INSTALL_DESTINATION ${package} PATH_VARS headers)
write_basic_package_version_file(epocharrayConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/epocharrayConfig.cmake
              ${CMAKE_CURRENT_BINARY_DIR}/epocharrayConfigVersion.cmake DESTINATION ${package})

# Paths start from the file's own place, so that `--prefix` can be chosen after the build.
file(RELATIVE_PATH includes_from_libraries ${CMAKE_INSTALL_FULL_LIBDIR}
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(epocharray.pc.in epocharray.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/epocharray.pc
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
