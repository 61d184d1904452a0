ea_trees_library(tree_tables
  SOURCES annotations.cc combine.cc dtype.cc file.cc gzip.cc input_file.cc table.cc units.cc
  DEPENDS epocharray absl::strings fmt::fmt nlohmann_json::nlohmann_json ${ISAL_LIBRARY})
