// Keeps a launcher from starting a worker again on other code or inputs than its job began with.
#pragma once

#include <filesystem>
#include <future>
#include <map>
#include <optional>

#include "launcher/link/job_options.h"

namespace epocharray {

/// The variables, as NAME=VALUE, that make a program load launcher/hook/hook.h. None if that is not
/// installed beside the command.
std::vector<std::string> hook_environment();

class CodeWatch {
 public:
  /// Notes the files that the command names, except those of --may-differ.
  explicit CodeWatch(const JobOptions& options);

  /// Notes a file as it is now, unless it is known. One that does not exist yet is an output.
  void note(const std::filesystem::path& file);
  /// For a file that turns out to be no input of the job.
  void ignore(const std::filesystem::path& file);
  /// Has a thread read the large files that have a new stamp. Call it until it returns false, and
  /// then `find_changed`.
  bool is_reading();
  /// A file that still exists, and is not known to be as it was.
  std::optional<std::filesystem::path> find_changed() const;

 private:
  struct File {
    std::string state;  ///< Empty if the file is not compared.
    // The rest is for a large file that the command names.
    std::string stamp;                 ///< With which it was last looked at.
    std::optional<std::string> bytes;  ///< Nothing if it is too large to read.
    bool has_other_bytes = false;
    std::future<std::optional<std::string>> reading;
  };
  std::map<std::filesystem::path, File> files_;
};

}  // namespace epocharray
