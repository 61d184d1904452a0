// A log, beside the checkpoints, of the files that a run with --may-go-back has named. Its store
// can't tell of them once it is given up. Everything here blocks.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace epocharray {

struct NamedOutput {
  std::string path;
  uint64_t bytes = 0;
  uint64_t begun_in_epoch = 0;
  uint64_t named_in_epoch = 0;
};

/// Durably appends an entry to a log in the folder of checkpoints. Throws std::system_error.
void append_to_log(const std::filesystem::path& log, const std::string& entry);

/// Call it before the file gets its name. Throws std::system_error.
void log_naming(const std::filesystem::path& checkpoints, uint64_t run, const NamedOutput& output);

/// The files whose latest naming is not in the checkpoint of `epoch`.
std::vector<NamedOutput> outputs_named_since(const std::filesystem::path& checkpoints, uint64_t run,
                                             uint64_t epoch);

}  // namespace epocharray
