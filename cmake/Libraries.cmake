include(GNUInstallDirs)

# ea_library(NAME SOURCES ... DEPENDS ...) makes the static library ea_NAME of one folder.
function(ea_library name)
  cmake_parse_arguments(ARG "" "" "SOURCES;DEPENDS" ${ARGN})
  add_library(ea_${name} STATIC ${ARG_SOURCES})
  target_include_directories(ea_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include
                             ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(ea_${name} PUBLIC ${ARG_DEPENDS})
  # GCC 12's vectorizer can use a value before it is computed, in a loop that a coroutine resumes
  # into (journal/promise-check.md). src/ is full of such loops.
  file(RELATIVE_PATH folder ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND folder MATCHES "^src/")
    target_compile_options(ea_${name} PRIVATE -fno-tree-vectorize)
  endif()
endfunction()

# Distances, drifts and generated points must round alike on every machine and instruction set.
set(exact_arithmetic -ffp-contract=off -fno-math-errno)
set(fast_arithmetic -ffp-contract=fast -fno-math-errno)
# Loops over the three axes are everywhere. Unless they are unrolled, points pass through memory.
set(unrolled $<$<CXX_COMPILER_ID:GNU>:-fpeel-loops>)

# ea_numeric_library(NAME [FAST] SOURCES ... [KERNELS ... [KERNEL_OPTIONS ...]] DEPENDS ...) is
# ea_library for dataflow/ and trees/, with exact or FAST arithmetic. KERNELS are compiled once for
# each instruction set.
function(ea_numeric_library name)
  cmake_parse_arguments(ARG "FAST" "" "SOURCES;KERNELS;KERNEL_OPTIONS;DEPENDS" ${ARGN})
  set(arithmetic ${exact_arithmetic})
  if(ARG_FAST)
    set(arithmetic ${fast_arithmetic})
  endif()
  ea_library(${name} SOURCES ${ARG_SOURCES} DEPENDS ${ARG_DEPENDS})
  target_include_directories(ea_${name} PUBLIC ${PROJECT_SOURCE_DIR})
  target_compile_options(ea_${name} PRIVATE ${arithmetic} ${unrolled})
  set_property(GLOBAL APPEND PROPERTY EA_NUMERIC_LIBRARIES ea_${name})
  if(NOT ARG_KERNELS)
    return()
  endif()

  set(widths 128)
  if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
    list(APPEND widths 256 512)
  endif()
  foreach(bits ${widths})
    set(kernels ea_${name}_${bits})
    add_library(${kernels} OBJECT ${ARG_KERNELS})
    target_include_directories(${kernels} PRIVATE $<TARGET_PROPERTY:ea_${name},INCLUDE_DIRECTORIES>)
    target_compile_definitions(${kernels} PRIVATE EA_VECTOR_BITS=${bits})
    target_compile_options(${kernels} PRIVATE ${arithmetic} ${ARG_KERNEL_OPTIONS} -Wno-psabi)
    target_sources(ea_${name} PRIVATE $<TARGET_OBJECTS:${kernels}>)
  endforeach()
endfunction()

# ea_protobuf(TARGET FILE.proto ...) adds the code for those messages to the library. Their headers
# are included by their path from src/.
function(ea_protobuf target)
  set(generated ${PROJECT_BINARY_DIR}/generated)
  file(RELATIVE_PATH folder ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR})
  list(TRANSFORM ARGN PREPEND ${folder}/ OUTPUT_VARIABLE protos)
  list(TRANSFORM protos REPLACE "(.*)proto$" "${generated}/\\1pb.cc" OUTPUT_VARIABLE sources)
  list(TRANSFORM protos REPLACE "(.*)proto$" "${generated}/\\1pb.h" OUTPUT_VARIABLE headers)
  add_custom_command(
    OUTPUT ${sources} ${headers}
    COMMAND ${CMAKE_COMMAND} -E make_directory ${generated}
    COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --cpp_out=${generated} ${protos}
    DEPENDS ${ARGN})
  target_sources(${target} PRIVATE ${sources})
  target_include_directories(${target} SYSTEM PUBLIC ${generated})
endfunction()

# ea_install_headers(FILE ...) installs headers of this folder under their path in the source tree.
# They must include nothing of src/, and no third party's headers.
function(ea_install_headers)
  file(RELATIVE_PATH here ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  foreach(header ${ARGN})
    get_filename_component(folder ${here}/${header} DIRECTORY)
    install(FILES ${header} DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/epocharray/${folder})
  endforeach()
endfunction()

# ea_export_parts(TARGET PART ...) puts all objects of those static libraries into a shared one, not
# only those that something refers to. It exports the public interfaces and nothing else.
function(ea_export_parts target)
  foreach(part ${ARGN})
    target_sources(${target} PRIVATE $<TARGET_OBJECTS:${part}>)
  endforeach()
  set(exports ${PROJECT_SOURCE_DIR}/lib/exports.map)
  target_link_options(${target} PRIVATE -Wl,--version-script=${exports})
  set_target_properties(${target} PROPERTIES LINK_DEPENDS ${exports})
endfunction()
