// For the library's writers of files: what this process's job saves of its run's outputs.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace epocharray::detail {

/// A finished file.
struct Output {
  std::string name;  ///< As the program gives it.
  std::string path;  ///< The same for every spelling of that.
  std::uint64_t bytes = 0;
  std::uint64_t checksum = 0;
  bool is_checked = true;            ///< If not, a resume only knows that the run wrote it.
  std::uint64_t begun_in_epoch = 0;  ///< 0 if that is unknown.
};

/// For one worker in a phase. Runs `give_name`, and returns its result. If that is true, the output
/// is saved with the run, and a resume fails if the file is there with other contents. A
/// `Job::check_after_replay` of its `path` takes the place of that check.
bool publish_output(const Output& output, const std::function<bool()>& give_name);

/// For an output whose naming was skipped. If the run has gone on to write that file again, this
/// takes back the `Job::check_after_replay` of its `path`.
void note_replayed_output(const Output& output);

/// In a job that has committed nothing yet: whether its run has published an output of this path.
bool has_published(const std::string& path);

}  // namespace epocharray::detail
