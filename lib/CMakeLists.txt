# What `cmake --install` gives: the command, and one shared library that hides the internals.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

get_property(trees_libraries GLOBAL PROPERTY EA_TREES_LIBRARIES)
set(exported ea_api ${trees_libraries})
add_library(epocharray_shared SHARED)
foreach(library ${exported}) # All of its objects, not only those that something refers to.
  target_sources(epocharray_shared PRIVATE $<TARGET_OBJECTS:${library}>)
endforeach()
target_link_libraries(epocharray_shared PRIVATE ${exported})
target_link_options(epocharray_shared PRIVATE
                    -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_compile_features(epocharray_shared INTERFACE cxx_std_20)
# trees/point.h guards its own rounding, but can't in a function with a `target` attribute.
target_compile_options(epocharray_shared INTERFACE
                       $<$<COMPILE_LANG_AND_ID:CXX,GNU,Clang>:-ffp-contract=off>)
# Until version 1, each minor version may break programs that were built against another.
set_target_properties(epocharray_shared PROPERTIES
  OUTPUT_NAME epocharray EXPORT_NAME epocharray
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
add_dependencies(products epocharray_shared)

set(headers ${CMAKE_INSTALL_INCLUDEDIR}/epocharray)
install(TARGETS epocharray_cli)
install(TARGETS epocharray_shared EXPORT targets
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR} ${headers})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/epocharray/ DESTINATION ${headers})
# trees/ installs its own headers beside those.

set(package ${CMAKE_INSTALL_LIBDIR}/cmake/epocharray)
install(EXPORT targets NAMESPACE epocharray:: FILE epocharrayTargets.cmake DESTINATION ${package})
configure_package_config_file(epocharrayConfig.cmake.in epocharrayConfig.cmake
                              INSTALL_DESTINATION ${package} PATH_VARS headers)
write_basic_package_version_file(epocharrayConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/epocharrayConfig.cmake
              ${CMAKE_CURRENT_BINARY_DIR}/epocharrayConfigVersion.cmake DESTINATION ${package})

# Paths start from the file's own place, so that `--prefix` can be chosen after the build.
file(RELATIVE_PATH includes_from_libraries ${CMAKE_INSTALL_FULL_LIBDIR}
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(epocharray.pc.in epocharray.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/epocharray.pc
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
