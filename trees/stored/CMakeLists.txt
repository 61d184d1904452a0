ea_numeric_library(tree_stored
  SOURCES buckets.cc derived_points.cc description.cc migration.cc node_array.cc point_columns.cc
          point_set.cc sweep.cc tree.cc unusable.cc
  DEPENDS ea_shuffle ea_tree_memory fmt::fmt nlohmann_json::nlohmann_json)
