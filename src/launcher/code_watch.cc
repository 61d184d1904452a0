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

std::string state_of(const fs::path& file) {
  std::error_code ignored;
  return fs::is_regular_file(file, ignored) ? state_of_file(file, kMaxReadBytes) : "";
}

}  // namespace

CodeWatch::CodeWatch(const JobOptions& options) {
  for (const std::string& name : options.may_differ) states_[whole_path(name)];
  if (!options.command.empty()) return;  // Our own commands check their files themselves.
  for (const std::string& path : paths_in(options.program)) note(path);
  if (options.program.front().find('/') != std::string::npos) note(options.program.front());
}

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
