# Work in memory: it needs no job.
ea_numeric_library(knn_kernels
  SOURCES search.cc shortlist.cc
  KERNELS simd/rule.cc simd/shortlist_rule.cc KERNEL_OPTIONS -O3
  DEPENDS ea_tree_memory)

ea_numeric_library(knn
  SOURCES knn.cc
  DEPENDS ea_knn_kernels ea_tree_stored fmt::fmt)
