ea_numeric_library(tree_tasks
  SOURCES searches.cc input_trees.cc inputs.cc knn.cc nbody.cc nbody_setup.cc
          given_cosmology.cc group_catalogue.cc nbody_snapshots.cc snapshot_log.cc
          initial_conditions.cc meshes.cc halo_setup.cc haloes.cc peculiar_velocities.cc
          density.cc kept_columns.cc match.cc
  DEPENDS ea_fof ea_gravity ea_haloes ea_knn ea_mesh ea_pairs ea_tree_files ea_tree_resident
          fmt::fmt)
