# Distances, drifts and generated points must round alike on every machine and instruction set.
set(exact_arithmetic -ffp-contract=off -fno-math-errno)

# ea_simd_kernels(TARGET SOURCE OPTIONS...) compiles SOURCE into TARGET once for each instruction set.
function(ea_simd_kernels target source)
  set(widths 128)
  if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
    list(APPEND widths 256 512)
  endif()
  foreach(bits ${widths})
    add_library(${target}_${bits} OBJECT ${source})
    target_include_directories(${target}_${bits} PRIVATE
                               $<TARGET_PROPERTY:${target},INCLUDE_DIRECTORIES>)
    target_compile_definitions(${target}_${bits} PRIVATE EA_VECTOR_BITS=${bits})
    target_compile_options(${target}_${bits} PRIVATE ${ARGN} -Wno-psabi)
    target_sources(${target} PRIVATE $<TARGET_OBJECTS:${target}_${bits}>)
  endforeach()
endfunction()

# Work in memory: it needs no job, and tests and benchmarks can drive it alone.
ea_library(tree_kernels SOURCES buckets.cc generate.cc knn/search.cc leaf_order.cc local_tree.cc planes.cc
           sources.cc DEPENDS ea_base)
target_include_directories(ea_tree_kernels PUBLIC ${PROJECT_SOURCE_DIR})
target_compile_options(ea_tree_kernels PRIVATE ${exact_arithmetic})
ea_simd_kernels(ea_tree_kernels knn/rule.cc ${exact_arithmetic} -O3)

# Work on arrays, through the public API alone.
ea_library(trees
  SOURCES apply_motion.cc disk_budget.cc distribute.cc districts.cc knn/knn.cc layout.cc load.cc
          motion.cc node_array.cc passes.cc point_set.cc run_buffer.cc runs.cc sort_plan.cc sweep.cc
          tree.cc tree_writer.cc
  DEPENDS ea_tree_kernels epocharray fmt::fmt)
target_compile_options(ea_trees PRIVATE ${exact_arithmetic})

add_subdirectory(gravity)
add_subdirectory(files)
add_subdirectory(tasks)
