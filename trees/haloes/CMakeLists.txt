ea_numeric_library(haloes
  SOURCES haloes.cc member_tree.cc spheres.cc
  DEPENDS ea_fof ea_gravity_kernels)
