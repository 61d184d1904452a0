# `epocharray-parquet`, the only part that needs Arrow. Arrow's own CMake package would look for its
# versions of Protobuf and others, and so replace those of the rest of the project.
find_library(ARROW_LIBRARY arrow HINTS ${EPOCHARRAY_ARROW}/lib NO_CACHE REQUIRED)
find_library(PARQUET_LIBRARY parquet HINTS ${EPOCHARRAY_ARROW}/lib NO_CACHE REQUIRED)

add_executable(epocharray_parquet main.cc reading.cc types.cc writing.cc)
target_include_directories(epocharray_parquet PRIVATE ${PROJECT_SOURCE_DIR})
target_include_directories(epocharray_parquet SYSTEM PRIVATE ${EPOCHARRAY_ARROW}/include)
# The libstdc++ that Arrow was built with may lie there too.
target_link_directories(epocharray_parquet PRIVATE ${EPOCHARRAY_ARROW}/lib)
target_link_libraries(epocharray_parquet PRIVATE ${PARQUET_LIBRARY} ${ARROW_LIBRARY}
                      nlohmann_json::nlohmann_json)
set_target_properties(epocharray_parquet PROPERTIES OUTPUT_NAME epocharray-parquet
                      BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH ${EPOCHARRAY_ARROW}/lib)
add_dependencies(products epocharray_parquet)
install(TARGETS epocharray_parquet)
