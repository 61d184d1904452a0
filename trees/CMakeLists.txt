# README.md tells what each folder is for. They are listed here from the bottom up.

# Distances, drifts and generated points must round alike on every machine and instruction set.
set(exact_arithmetic -ffp-contract=off -fno-math-errno)
set(fast_arithmetic -ffp-contract=fast -fno-math-errno)
# Loops over the three axes are everywhere. Unless they are unrolled, points pass through memory.
set(unrolled $<$<CXX_COMPILER_ID:GNU>:-fpeel-loops>)

# ea_trees_library(NAME [FAST] SOURCES ... [KERNELS ... [KERNEL_OPTIONS ...]] DEPENDS ...) is ea_library
# with exact or FAST arithmetic. KERNELS are compiled once for each instruction set. lib/ puts all of
# these libraries into the shared one.
function(ea_trees_library name)
  cmake_parse_arguments(ARG "FAST" "" "SOURCES;KERNELS;KERNEL_OPTIONS;DEPENDS" ${ARGN})
  set(arithmetic ${exact_arithmetic})
  if(ARG_FAST)
    set(arithmetic ${fast_arithmetic})
  endif()
  ea_library(${name} SOURCES ${ARG_SOURCES} DEPENDS ${ARG_DEPENDS})
  target_include_directories(ea_${name} PUBLIC ${PROJECT_SOURCE_DIR})
  target_compile_options(ea_${name} PRIVATE ${arithmetic} ${unrolled})
  set_property(GLOBAL APPEND PROPERTY EA_TREES_LIBRARIES ea_${name})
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

foreach(folder memory passes exchange stored sort motion knn pairs fof gravity tables formats files tasks)
  add_subdirectory(${folder})
endforeach()

# What a user includes, and then what those headers need. They include nothing of src/, and no
# third party's headers.
set(installed_headers
    generate.h load.h memory_tree.h motion.h node.h pair_counts.h point.h point_set.h sweep.h
    point_results.h shuffle.h space.h traversal.h tree.h sort/plan_layout.h stored/description.h
    passes/arrays.h passes/pass.h passes/thread_scratch.h
    components.h sample.h sorted_records.h tiles.h memory/disjoint_sets.h
    knn/knn.h knn/search.h pairs/counts.h pairs/matches.h fof/fof.h
    gravity/direct.h gravity/ewald.h gravity/simulation.h gravity/solver.h gravity/tree_forces.h
    tables/combine.h tables/dtype.h files/input.h files/saved_tree.h files/output.h tasks/tasks.h
    tasks/input_trees.h tasks/searches.h
    files/body_output.h tasks/inputs.h

    integers.h memory/planes.h memory/sources.h passes/layout.h passes/schedule.h
    passes/offsets.h stored/buckets.h stored/node_array.h stored/point_columns.h
    simd/instruction_set.h
    gravity/expansion.h gravity/leapfrog.h gravity/indices.h gravity/kernels.h gravity/kinds.h
    gravity/multipole.h gravity/settings.h
    tables/table.h files/column_choice.h files/partial_file.h files/point_decoder.h
    files/row_shuffle.h)
include(GNUInstallDirs)
foreach(header ${installed_headers})
  get_filename_component(folder ${header} DIRECTORY)
  install(FILES ${header} DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/epocharray/trees/${folder})
endforeach()
