#include "launcher/code_watch.h"

#include "launcher/link/command.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFiles = 1 << 14;

fs::path whole_path(const fs::path& file) {
  std::error_code ignored;
  return fs::absolute(file, ignored).lexically_normal();
}

/// A link may come to lead to another release, in which only the files beside this one differ.
std::string state_of(const fs::path& file) {
  std::error_code ignored;
  if (!fs::is_regular_file(file, ignored)) return "";
  return state_of_file(file, kMaxReadBytes) + fs::canonical(file, ignored).string();
}

}  // namespace

CodeWatch::CodeWatch(const JobOptions& options) {
  for (const std::string& name : options.may_differ) ignore(name);
  if (!options.command.empty()) return;  // Our own commands check their files themselves.
  for (const std::string& path : paths_in(options.program)) note(path);
  if (const fs::path program = find_program(options.program.front()); !is_of_system(program))
    note(program);
}

void CodeWatch::ignore(const fs::path& file) { states_[whole_path(file)].clear(); }

void CodeWatch::note(const fs::path& file) {
  const fs::path path = whole_path(file);
  if (states_.size() < kMaxFiles && !states_.contains(path)) states_[path] = state_of(path);
}

std::optional<fs::path> CodeWatch::find_changed() const {
  for (const auto& [path, before] : states_) {
    if (before.empty()) continue;
    if (const std::string now = state_of(path); !now.empty() && now != before) return path;
  }
  return std::nullopt;
}

}  // namespace epocharray
