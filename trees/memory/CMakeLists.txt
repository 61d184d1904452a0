# Work in memory: it needs no job, and tests and benchmarks can drive it alone.
ea_numeric_library(tree_memory
  SOURCES generate.cc local_tree.cc memory_tree.cc morton_grid.cc planes.cc sources.cc space.cc
          tiles.cc ../simd/instruction_set.cc
  KERNELS key_partition.cc leaf_order.cc morton_kernel.cc tile_kernels.cc KERNEL_OPTIONS -O3
  DEPENDS ea_base)
