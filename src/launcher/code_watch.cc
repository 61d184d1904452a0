#include "launcher/code_watch.h"

#include <functional>

#include "base/threads.h"
#include "launcher/link/command.h"
#include "launcher/link/file_states.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFiles = 1 << 14;

fs::path whole_path(const fs::path& file) {
  std::error_code ignored;
  return fs::absolute(file, ignored).lexically_normal();
}

/// A link may come to lead to another release, in which only the files beside this one differ.
std::string state_of(const fs::path& file, bool has_stamp) {
  std::error_code ignored;
  if (!fs::is_regular_file(file, ignored)) return "";
  return (has_stamp ? std::to_string(fs::file_size(file, ignored))
                    : state_of_file(file, kMaxReadBytes)) +
         fs::canonical(file, ignored).string();
}

/// The launcher's own value of the variable comes first.
std::string appended(const std::string& variable, const std::string& entry) {
  const char* own = getenv(variable.c_str());
  return variable + "=" + (own != nullptr && *own != '\0' ? std::string(own) + ":" : "") + entry;
}

}  // namespace

std::vector<std::string> hook_environment() {
  std::error_code ignored;
  const fs::path prefix = fs::read_symlink("/proc/self/exe", ignored).parent_path().parent_path();
  const fs::path hook = prefix / "lib/libepocharray_hook.so";
  if (!fs::exists(hook, ignored)) return {};
  // The hook says this too, for wrappers that set the variable. But a program may hide its default.
  const std::string for_asan = appended("ASAN_OPTIONS", "verify_asan_link_order=0");
  if (hook.native().find(' ') == std::string::npos) return {appended("LD_PRELOAD", hook), for_asan};
  // The loader splits LD_PRELOAD at spaces too.
  return {appended("LD_PRELOAD", hook.filename()), appended("LD_LIBRARY_PATH", hook.parent_path()),
          for_asan};
}

CodeWatch::CodeWatch(const JobOptions& options) {
  for (const std::string& name : options.may_differ) ignore(name);
  if (!options.command.empty()) return;  // Our own commands check their files themselves.
  std::vector<std::string> names = paths_in(options.program);
  if (const fs::path program = find_program(options.program.front()); !is_of_system(program))
    names.insert(names.begin(), program);
  for (uintmax_t network_bytes_left = kMaxNetworkBytes; const std::string& name : names) {
    const fs::path path = whole_path(name);
    std::error_code error;
    if (fs::file_size(path, error) > kMaxReadBytes && !error && !files_.contains(path)) {
      files_[path] = {state_of(path, /*has_stamp=*/true), stamp_of(path),
                      may_read(path, network_bytes_left) ? state_of_bytes(path) : std::nullopt};
    }
    note(path);
  }
}

void CodeWatch::ignore(const fs::path& file) { files_[whole_path(file)] = {}; }

void CodeWatch::note(const fs::path& file) {
  const fs::path path = whole_path(file);
  if (files_.size() < kMaxFiles && !files_.contains(path))
    files_[path].state = state_of(path, /*has_stamp=*/false);
}

bool CodeWatch::is_reading() {
  for (auto& [path, file] : files_) {
    if (file.reading.valid()) {
      if (file.reading.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return true;
      file.has_other_bytes = file.reading.get() != file.bytes;
    } else if (file.bytes && state_of(path, /*has_stamp=*/true) == file.state &&
               file.stamp != stamp_of(path)) {
      file.stamp = stamp_of(path);
      std::packaged_task<std::optional<std::string>()> read(std::bind_front(state_of_bytes, path));
      file.reading = read.get_future();
      const NoSignals no_signals;
      start_thread([read = std::move(read)]() mutable { read(); }).detach();
      return true;
    }
    if (file.has_other_bytes) break;  // It may keep changing.
  }
  return false;
}

std::optional<fs::path> CodeWatch::find_changed() const {
  for (const auto& [path, file] : files_) {
    const bool has_stamp = !file.stamp.empty();
    const std::string now = file.state.empty() ? "" : state_of(path, has_stamp);
    if (now.empty()) continue;
    if (now != file.state || file.has_other_bytes || (has_stamp && stamp_of(path) != file.stamp))
      return path;
  }
  return std::nullopt;
}

}  // namespace epocharray
