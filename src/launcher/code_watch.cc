#include "launcher/code_watch.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

#include "base/hash.h"
#include "launcher/link/command.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFiles = 1 << 14;
/// Of the large files, so much is read in all.
constexpr uintmax_t kMaxLargeBytes = 256 << 20;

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

/// No write keeps it. But it also changes with a file's mode and links, so it proves no edit.
std::string stamp_of(const fs::path& file) {
  struct stat status {};
  if (stat(file.c_str(), &status) != 0) return "";
  return fmt::format("{} {} {}", status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

std::string checksums_of(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string piece(kMaxReadBytes, '\0'), checksums;
  while (file.read(piece.data(), std::ssize(piece)).gcount() > 0) {
    const auto bytes = std::as_bytes(std::span(piece)).first(size_t(file.gcount()));
    checksums += fmt::format("{} ", checksum(bytes));
  }
  return checksums;
}

}  // namespace

CodeWatch::CodeWatch(const JobOptions& options) {
  for (const std::string& name : options.may_differ) ignore(name);
  if (!options.command.empty()) return;  // Our own commands check their files themselves.
  std::vector<std::string> files = paths_in(options.program);
  if (const fs::path program = find_program(options.program.front()); !is_of_system(program))
    files.insert(files.begin(), program);
  for (uintmax_t bytes_left = kMaxLargeBytes; const std::string& file : files) {
    note(file);
    note_bytes(whole_path(file), bytes_left);
  }
}

void CodeWatch::note_bytes(const fs::path& file, uintmax_t& bytes_left) {
  if (!states_.contains(file) || states_.at(file).empty() || large_files_.contains(file)) return;
  std::error_code error;
  const uintmax_t size = fs::file_size(file, error);
  if (error || size <= kMaxReadBytes || size > bytes_left) return;
  bytes_left -= size;
  large_files_[file] = {stamp_of(file), checksums_of(file)};
}

bool CodeWatch::has_other_bytes(const fs::path& file) const {
  const auto noted = large_files_.find(file);
  return noted != large_files_.end() && stamp_of(file) != noted->second.stamp &&
         checksums_of(file) != noted->second.state;
}

void CodeWatch::ignore(const fs::path& file) { states_[whole_path(file)].clear(); }

void CodeWatch::note(const fs::path& file) {
  const fs::path path = whole_path(file);
  if (states_.size() < kMaxFiles && !states_.contains(path)) states_[path] = state_of(path);
}

std::optional<fs::path> CodeWatch::find_changed() const {
  for (const auto& [path, before] : states_) {
    if (before.empty()) continue;
    const std::string now = state_of(path);
    if (!now.empty() && (now != before || has_other_bytes(path))) return path;
  }
  return std::nullopt;
}

}  // namespace epocharray
