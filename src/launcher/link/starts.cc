#include "launcher/link/starts.h"

#include <fmt/format.h>

#include <fstream>
#include <span>

#include "base/files.h"
#include "base/hash.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// The latest line comes last.
constexpr const char* kStartsFile = "launcher.starts";
constexpr size_t kMaxLines = 256;
constexpr size_t kMaxTriedValues = 16;

struct Line {
  uint64_t command = 0;  // Its `resume_digest`.
  uint64_t launch = 0;
  Fate fate = Fate::unknown;
  uint32_t variables = 0;  // A checksum of their digests.

  std::string text() const {
    return fmt::format("{} {} {} {}\n", command, launch, static_cast<uint32_t>(fate), variables);
  }
};

Line line_for(const Settings& worker, Fate fate) {
  std::string variables;
  for (const auto& [name, digest] : worker.inputs.variables) {
    variables += fmt::format("{}={},", name, digest);
  }
  return {worker.command.resume_digest, worker.launch, fate,
          checksum(std::as_bytes(std::span(variables)))};
}

}  // namespace

void note_start(const fs::path& folder, std::vector<Settings>& workers) {
  const Line now = line_for(workers.front(), Fate::cut_short);
  std::vector<std::string> lines;
  std::vector<Line> earlier;
  std::ifstream file(folder / kStartsFile);
  Line line;
  for (uint32_t fate = 0; file >> line.command >> line.launch >> fate >> line.variables;) {
    line.fate = Fate{fate};
    if (line.command != now.command) {
      lines.push_back(line.text());
      continue;
    }
    if (line.fate == Fate::succeeded) earlier.clear();
    earlier.push_back(line);
  }
  const bool are_tried = std::ranges::count(earlier, now.variables, &Line::variables) != 0;
  // A host that repeats its own success is neither behind the others in a loop, nor ahead.
  const bool repeats_success = are_tried && earlier.back().fate == Fate::succeeded;
  for (Settings& worker : workers) {
    for (const Line& each : earlier) worker.earlier_launches.push_back({each.launch, each.fate});
    if (repeats_success) continue;
    worker.inputs.values = now.variables;
    for (const Line& each : std::span(earlier).last(std::min(earlier.size(), kMaxTriedValues))) {
      worker.inputs.tried_values.push_back(each.variables);
    }
  }

  // A plain start may only mean to bring the host back, unless just resumes have followed a
  // success.
  const Start start = workers.front().start;
  const bool has_succeeded = std::ranges::count(earlier, Fate::succeeded, &Line::fate) != 0;
  const bool begins_anew = start == Start::over || (start == Start::plain && has_succeeded);
  for (Line& each : earlier) {
    if (begins_anew) each.fate = Fate::superseded;
    lines.push_back(each.text());
  }
  lines.push_back(now.text());
  const auto kept = std::span(lines).last(std::min(lines.size(), kMaxLines));
  try {
    replace_file(folder / kStartsFile, fmt::to_string(fmt::join(kept, "")), Durability::synced);
  } catch (const std::system_error&) {
    // A full disk must not keep out the job that would make room.
  }
}

// The line is not synced. Without it, the next start only asks the operator what is meant.
void note_success(const fs::path& folder, const Settings& worker) {
  std::fstream(folder / kStartsFile, std::ios::in | std::ios::out | std::ios::ate)
      << line_for(worker, Fate::succeeded).text();
}

}  // namespace epocharray
