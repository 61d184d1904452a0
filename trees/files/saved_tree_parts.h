// The names of a saved tree's attribute and arrays. This is apart from saved_tree.h so that a
// program can drop a tree without linking the file formats.
#pragma once

#include "epocharray/job.hpp"

namespace epocharray::trees {

inline std::string tree_attribute_of(const std::string& name) { return name + ":tree"; }
/// The brackets ensure that no tree's stem is a prefix of another's. Names can't contain ']'.
inline std::string tree_stem_of(const std::string& name) { return "_tree[" + name + "]"; }
inline std::string tree_rows_of(const std::string& name) { return tree_stem_of(name) + ".rows"; }

/// The saved tree that an array belongs to. What an unfinished build has left belongs to none.
inline std::optional<std::string> tree_with_part(const Job& job, const std::string& array) {
  const std::size_t begin = array.find('[') + 1;
  const std::string name = array.substr(begin, array.find(']') - begin);
  const bool is_part = array.starts_with(tree_stem_of(name) + ".") && job.exists(name) &&
                       job.attribute(tree_attribute_of(name));
  return is_part ? std::optional(name) : std::nullopt;
}

inline std::vector<std::string> tree_parts_of(const Job& job, const std::string& name) {
  std::vector<std::string> parts;
  for (const ArrayInfo& array : job.arrays()) {
    if (array.name.starts_with(tree_stem_of(name) + ".")) parts.push_back(array.name);
  }
  return parts;
}

/// Collective. Drops the array; and if it is a saved tree, all arrays that belong to it.
inline void drop_with_parts(Job& job, const RawArray& array) {
  const std::string& name = array.name();
  const bool is_tree = job.attribute(tree_attribute_of(name)).has_value();
  array.drop();
  if (!is_tree) return;
  for (const std::string& part : tree_parts_of(job, name)) job.open(part).drop();
}
inline void drop_with_parts(Job& job, const std::string& name) {
  drop_with_parts(job, job.open(name, /*type=*/"*"));
}

}  // namespace epocharray::trees
