// Who may read an output that replaces another file.
#pragma once

#include <sys/types.h>

#include <string>

namespace epocharray::dataflow {

/// Gives `path` the group, mode and ACL of the file `of`, if there is one, with `more` added to the
/// mode. Where that fails, it gives fewer rights, so that whoever can't read `of` can't read
/// `path`. Not every file system has permissions, so it reports no error.
void take_permissions(const std::string& path, const std::string& of, mode_t more = 0);
/// Makes the file `path` unless it exists, and lets its owner write it. At no moment can it be
/// opened by somebody else who can't read `of`. Throws UsageError.
void create_like(const std::string& path, const std::string& of);

}  // namespace epocharray::dataflow
