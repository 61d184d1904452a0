#include "launcher/link/starts.h"

#include <fmt/format.h>

#include <fstream>
#include <span>

#include "base/files.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// Each line has a command's `resume_digest`, a launch and its fate. The latest line comes last.
constexpr const char* kStartsFile = "launcher.starts";
constexpr size_t kMaxLines = 256;

std::string line_for(uint64_t command, uint64_t launch, Fate fate) {
  return fmt::format("{} {} {}\n", command, launch, static_cast<uint32_t>(fate));
}

}  // namespace

void note_start(const fs::path& folder, std::vector<Settings>& workers) {
  const Settings& now = workers.front();
  std::vector<std::string> lines;
  std::vector<EarlierLaunch> earlier;
  std::ifstream file(folder / kStartsFile);
  uint64_t command = 0;
  uint64_t launch = 0;
  for (uint32_t fate = 0; file >> command >> launch >> fate;) {
    if (command != now.command.resume_digest) {
      lines.push_back(line_for(command, launch, Fate{fate}));
      continue;
    }
    if (Fate{fate} == Fate::succeeded) earlier.clear();
    earlier.push_back({launch, Fate{fate}});
  }
  for (Settings& worker : workers) worker.earlier_launches = earlier;

  for (const EarlierLaunch& each : earlier) {
    // After a launch that was cut short, a plain start may only mean to bring the host back.
    const bool begins_anew =
        now.start == Start::over || (now.start == Start::plain && each.fate == Fate::succeeded);
    lines.push_back(line_for(now.command.resume_digest, each.launch,
                             begins_anew ? Fate::superseded : each.fate));
  }
  lines.push_back(line_for(now.command.resume_digest, now.launch, Fate::cut_short));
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
      << line_for(worker.command.resume_digest, worker.launch, Fate::succeeded);
}

}  // namespace epocharray
