#include "launcher/link/named_outputs.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <sstream>

#include "base/files.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

fs::path log_in(const fs::path& checkpoints, uint64_t run) {
  return checkpoints / "outputs-of-runs" / fmt::format("{}.named", run);
}

}  // namespace

void append_to_log(const fs::path& log, const std::string& entry) {
  make_private_folder(log.parent_path());
  const Descriptor file(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!file || !write_all(file.get(), entry) || fdatasync(file.get()) != 0)
    throw_errno("write", log);
  sync_folder(log.parent_path());
}

/// The separator comes first, since a crash may have cut the entry before short.
void log_naming(const fs::path& checkpoints, uint64_t run, const NamedOutput& output) {
  append_to_log(log_in(checkpoints, run),
                fmt::format("{}{} {} {} {}", '\0', output.begun_in_epoch, output.named_in_epoch,
                            output.bytes, output.path));
}

std::vector<NamedOutput> outputs_named_since(const fs::path& checkpoints, uint64_t run,
                                             uint64_t epoch) {
  std::map<std::string, NamedOutput> latest;
  std::ifstream log(log_in(checkpoints, run));
  for (std::string entry; std::getline(log, entry, '\0');) {
    std::istringstream words(entry);
    NamedOutput output;
    words >> output.begun_in_epoch >> output.named_in_epoch >> output.bytes;
    if (std::getline(words.ignore(), output.path, '\0')) latest[output.path] = output;
  }
  std::vector<NamedOutput> outputs;
  for (const auto& [path, output] : latest) {
    if (output.named_in_epoch >= epoch) outputs.push_back(output);
  }
  return outputs;
}

}  // namespace epocharray
