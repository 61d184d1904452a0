// Keeps a launcher from starting a worker again on other code or inputs than its job began with.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "launcher/link/job_options.h"

namespace epocharray {

class CodeWatch {
 public:
  /// Notes the files that the command names, except those of --may-differ.
  explicit CodeWatch(const JobOptions& options);

  /// Notes a file as it is now, unless it is known. One that does not exist yet is an output.
  void note(const std::filesystem::path& file);
  /// For a file that turns out to be no input of the job.
  void ignore(const std::filesystem::path& file);
  /// A file that still exists, and is not as it was.
  std::optional<std::filesystem::path> find_changed() const;

 private:
  std::map<std::filesystem::path, std::string> states_;  ///< Empty if the file is not compared.
  /// Of the large files that the command names, as far as they are read.
  struct Bytes {
    std::string stamp;  ///< While it is the same, the file is not read again.
    std::string state;
  };
  std::map<std::filesystem::path, Bytes> large_files_;

  void note_bytes(const std::filesystem::path& file, uintmax_t& bytes_left);
  bool has_other_bytes(const std::filesystem::path& file) const;
};

}  // namespace epocharray
