#include "launcher/link/starts.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>
#include <span>
#include <utility>

#include "base/files.h"
#include "base/hash.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// The latest line comes last.
constexpr const char* kStartsFile = "launcher.starts";
constexpr size_t kMaxLines = 256;
constexpr std::ptrdiff_t kMaxOldSuccesses = 32;
constexpr size_t kMaxLeftBehind = 64;
/// The workers' settings must fit into one variable of the environment.
constexpr size_t kMaxBytesOfNames = 16 << 10;

struct Line {
  uint64_t command = 0;  // See `key_of`.
  uint64_t launch = 0;
  Fate fate = Fate::unknown;
  /// The line of a start has these, as in `Inputs`. That of a success has only the `job`.
  Inputs::Digests inputs;
  Inputs::Values left_behind;
  uint64_t job = 0;
  /// Of a start: a checksum of the program's words, with any wrapper.
  uint32_t words = 0;
  Inputs::Digests own_variables;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Line, command, launch, fate, inputs, left_behind,
                                                job, words, own_variables)

/// The same for all launches that could resume one run.
uint64_t key_of(const Command& command) {
  if (command.name.empty()) return command.resume_digest;
  return scramble(checksum(std::as_bytes(std::span(command.name))));
}

std::string text_of(const Line& line) { return nlohmann::json(line).dump() + '\n'; }

std::vector<Line> read_lines(const fs::path& folder) {
  std::vector<Line> lines;
  std::ifstream file(folder / kStartsFile);
  for (std::string text; std::getline(file, text);) {
    try {
      lines.push_back(nlohmann::json::parse(text).get<Line>());
    } catch (const nlohmann::json::exception&) {
      // A crash or a full disk has torn it.
    }
  }
  return lines;
}

Line start_of(const Settings& worker) {
  Line line{key_of(worker.command), worker.launch, Fate::cut_short, worker.inputs.files,
            worker.inputs.left_behind};
  line.inputs.insert(worker.inputs.variables.begin(), worker.inputs.variables.end());
  line.own_variables = worker.inputs.own_variables;
  return line;
}

std::string other_variables(const Line& before, const Line& now) {
  if (before.command != now.command || before.own_variables.empty()) return "";
  Inputs::Digests a = before.own_variables, b = now.own_variables;
  for (const auto& [name, digest] : a) b.emplace(name, Inputs::kAbsent);
  std::set<std::string> names;
  for (const auto& [name, digest] : b) {
    const uint32_t old = a.emplace(name, Inputs::kAbsent).first->second;
    if (old != digest && old != Inputs::kMayDiffer && digest != Inputs::kMayDiffer)
      names.insert(name);
  }
  return fmt::to_string(fmt::join(names, ","));
}

std::vector<EarlierLaunch> as_seen_by(const Line& now, const std::vector<Line>& lines) {
  std::vector<EarlierLaunch> launches(lines.size());
  size_t bytes = 0;
  for (size_t index = lines.size(); index-- > 0;) {
    const Line& line = lines[index];
    launches[index] = {line.launch, line.fate,
                       bytes < kMaxBytesOfNames ? other_variables(line, now) : ""};
    bytes += launches[index].other_variables.size();
  }
  return launches;
}

uint32_t digest_in(const Line& line, const std::string& name) {
  const auto found = line.inputs.find(name);
  return found == line.inputs.end() ? Inputs::kAbsent : found->second;
}

/// Adds to `now` what it has left behind since the last start of its command among `lines`.
void look_back(const std::vector<Line>& lines, Line& now) {
  const Line* before = nullptr;
  bool has_succeeded = false;
  for (const Line& line : lines) {
    if (line.command != now.command) continue;
    if (line.fate == Fate::failed) continue;
    has_succeeded = line.inputs.empty();
    if (!has_succeeded) before = &line;
  }
  if (before == nullptr) return;
  const auto has_changed = [&](const std::string& name) {
    const uint32_t old = digest_in(*before, name), present = digest_in(now, name);
    return old != present && old != Inputs::kMayDiffer && present != Inputs::kMayDiffer;
  };
  const auto leave = [&](const std::string& name, uint32_t digest) {
    std::erase(now.left_behind, std::pair(name, digest));
    if (digest != digest_in(now, name)) now.left_behind.emplace_back(name, digest);
  };
  for (const auto& [name, digest] : before->left_behind) {
    // A value that a host keeps after a success is a setting, and no turn of a loop.
    if (has_changed(name) || !has_succeeded) leave(name, digest);
  }
  for (const Line* line : {before, &std::as_const(now)}) {
    for (const auto& [name, unused] : line->inputs) {
      if (has_changed(name)) leave(name, digest_in(*before, name));
    }
  }
  Inputs::Values& all = now.left_behind;
  all.erase(all.begin(), all.end() - std::ptrdiff_t(std::min(all.size(), kMaxLeftBehind)));
}

bool repeats_a_success(const std::vector<Line>& earlier, const Line& now) {
  const auto is_like_now = [&](const Line& start, const Line& end) {
    return start.words == now.words && start.inputs == now.inputs && end.launch == start.launch &&
           end.fate == Fate::succeeded;
  };
  return std::ranges::adjacent_find(earlier, is_like_now) != earlier.end();
}

/// Adds the successes among `lines` to `kept`, as lines of no command. A worker's folder that was
/// set aside may be put back, and then only such a line shows that its run is over.
void keep_only_successes(const std::vector<Line>& lines, std::vector<Line>& kept) {
  for (const Line& line : lines) {
    const bool was_success =
        line.fate == Fate::superseded && line.inputs.empty() && line.words == 0;
    if (line.fate != Fate::succeeded && !was_success) continue;
    if (std::ranges::count(kept, 0U, &Line::command) >= kMaxOldSuccesses)
      kept.erase(std::ranges::find(kept, 0U, &Line::command));
    kept.push_back({.launch = line.launch, .fate = Fate::succeeded});
  }
}

/// Writes as many whole lines as there is room for. The file's own blocks take those that it had,
/// whose fates may have changed, except on a file system that copies what it overwrites.
void overwrite(const fs::path& path, std::span<const std::string> lines) {
  const Descriptor file(open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
  off_t size = 0;
  for (const std::string& line : lines) {
    if (!file || !write_all(file.get(), line)) break;
    size += std::ssize(line);
  }
  if (size != 0 && ftruncate(file.get(), size) == 0) fdatasync(file.get());
}

/// If that fails, the launch counts as cut short.
void append(const fs::path& folder, const Line& line) {
  const Descriptor file(open((folder / kStartsFile).c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (file && write_all(file.get(), text_of(line))) fdatasync(file.get());
}

}  // namespace

std::vector<EarlierLaunch> launches_in(const fs::path& folder) {
  std::vector<EarlierLaunch> launches;
  for (const Line& each : read_lines(folder)) launches.push_back({each.launch, each.fate});
  return launches;
}

bool note_start(const fs::path& folder, const std::vector<std::string>& program,
                std::vector<Settings>& workers) {
  const std::vector<Line> found = read_lines(folder);
  Line now = start_of(workers.front());
  const std::string words = fmt::to_string(fmt::join(program, std::string_view("\0", 1)));
  now.words = checksum(std::as_bytes(std::span(words)));
  look_back(found, now);
  std::vector<Line> others, earlier;
  for (const Line& line : found) {
    const bool is_own = line.command == now.command;
    // A named run's later successes may be launches that had nothing to do.
    if (is_own && line.fate == Fate::succeeded && workers.front().command.name.empty())
      keep_only_successes(std::exchange(earlier, {}), others);
    (is_own ? earlier : others).push_back(line);
  }
  std::vector<Line> known = others;
  known.insert(known.end(), earlier.begin(), earlier.end());
  const std::vector<EarlierLaunch> launches = as_seen_by(now, known);
  for (Settings& worker : workers) {
    worker.earlier_launches = launches;
    worker.inputs.left_behind = now.left_behind;
    worker.inputs.previous_job = earlier.empty() ? 0 : earlier.back().job;
  }

  // A plain start may only mean to bring the host back, unless just resumes have followed a
  // success. With --ask-after-epoch it only repeats a start that was noted where it was given.
  const Start start = workers.front().start;
  const bool has_succeeded = std::ranges::count(earlier, Fate::succeeded, &Line::fate) != 0;
  const bool is_plain = start == Start::plain || start == Start::over;
  const bool begins_anew = workers.front().ask_after_epoch == UINT64_MAX &&
                           (has_start_over(workers.front()) || (is_plain && has_succeeded));
  std::vector<std::string> lines;
  std::ranges::transform(others, std::back_inserter(lines), text_of);
  for (Line& each : earlier) {
    if (begins_anew && each.fate == Fate::failed) continue;
    if (begins_anew) each.fate = Fate::superseded;
    lines.push_back(text_of(each));
  }
  lines.push_back(text_of(now));
  const auto kept = std::span(lines).last(std::min(lines.size(), kMaxLines));
  try {
    replace_file(folder / kStartsFile, fmt::to_string(fmt::join(kept, "")), Durability::synced);
  } catch (const std::system_error&) {
    // A full disk must not keep out the job that would make room.
    overwrite(folder / kStartsFile, kept);
  }
  return start == Start::named && repeats_a_success(earlier, now);
}

void recall_starts(const fs::path& folder, Settings& worker) {
  Line now = start_of(worker);
  look_back(read_lines(folder), now);
  worker.inputs.left_behind = now.left_behind;
}

uint64_t last_launch(const fs::path& folder) {
  const std::vector<Line> lines = read_lines(folder);
  return lines.empty() ? 0 : lines.back().launch;
}

void note_success(const fs::path& folder, const Settings& worker, uint64_t job) {
  append(folder, {.command = key_of(worker.command),
                  .launch = worker.launch,
                  .fate = Fate::succeeded,
                  .job = job});
}

}  // namespace epocharray
