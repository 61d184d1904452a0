#include "trees/tasks/nbody_snapshots.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <glob.h>

#include <charconv>
#include <filesystem>

namespace epocharray::trees {
namespace {

namespace fs = std::filesystem;

Destination with_suffix(const Destination& output, const std::string& suffix) {
  const std::string extension = output.is_array ? "" : fs::path(output.name).extension();
  const std::string stem = output.name.substr(0, output.name.size() - extension.size());
  return {fmt::format("{}_{}{}", stem, suffix, extension), output.is_array};
}

/// The number after the last underscore, or else 0.
std::uint64_t step_in(const std::string& name) {
  const std::string digits = name.substr(name.rfind('_') + 1);
  std::uint64_t step = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), step);
  return step;
}

/// A run may start from a snapshot that an earlier run wrote under the same name, or from a link to
/// one.
void check_snapshots_keep_input(const NbodyTask& task, const TableReader& input) {
  if (task.snapshot_every == 0) return;
  std::vector<fs::path> names{input.array};
  constexpr int kMaxLinks = 40;  // As in Linux.
  for (std::error_code ignored; fs::path path : input.files) {
    names.push_back(path);
    for (int link = 0; link < kMaxLinks && fs::is_symlink(path, ignored); ++link) {
      path = path.parent_path() / fs::read_symlink(path, ignored);
      names.push_back(path);
    }
  }
  for (const fs::path& name : names) {
    const std::uint64_t step = step_in(name.stem());
    if (step > 0 && step % task.snapshot_every == 0 && step <= task.steps.value_or(step))
      check_snapshot_keeps_input(snapshot_after(task.output, step), input);
  }
}

/// A restarted worker, or a resumed run, expands the input's wildcard again.
void check_snapshots_escape_wildcard(const NbodyTask& task, const TableReader& input,
                                     const std::vector<Destination>& snapshots) {
  if (snapshots.empty() || task.output.is_array || !input.array.empty()) return;
  const std::string& name = task.bodies.name;
  const std::size_t wildcard = name.find_first_of("*?[");
  if (wildcard == std::string::npos) return;
  const fs::path pattern = name.substr(0, name.find(':', wildcard));
  // Folders are compared by identity, since one may have several names.
  const auto folder_of = [](const fs::path& path) { return path.parent_path() / "."; };
  glob_t folders{};
  glob(folder_of(pattern).c_str(), 0, nullptr, &folders);
  const bool shares_folder =
      std::ranges::any_of(std::span(folders.gl_pathv, folders.gl_pathc), [&](const char* folder) {
        std::error_code ignored;
        return fs::equivalent(folder, folder_of(task.output.name), ignored);
      });
  globfree(&folders);
  if (!shares_folder) return;
  for (const Destination& snapshot : snapshots) {
    const fs::path file = fs::path(snapshot.name).filename();
    if (fnmatch(pattern.filename().c_str(), file.c_str(), FNM_PERIOD) != 0) continue;
    throw UsageError(
        fmt::format("'{}' would take in the snapshot {} after a restart; write the output to "
                    "another folder, or narrow the wildcard",
                    name, snapshot.name));
  }
}

}  // namespace

Destination snapshot_after(const Destination& output, std::uint64_t step) {
  return with_suffix(output, fmt::format("{:06}", step));
}

Destination snapshot_at(const Destination& output, double moment, bool is_comoving) {
  return with_suffix(output, fmt::format("{}{}", is_comoving ? 'z' : 't', moment));
}

bool SnapshotSeries::has(const std::string& name) const {
  const std::uint64_t step = step_in(name);
  if (every > 0 && step % every == 0 && first_step <= step && step <= last_step &&
      snapshot_after(output, step).name == name)
    return true;
  return std::ranges::any_of(moments, [&](double moment) {
    return snapshot_at(output, moment, is_comoving).name == name;
  });
}

std::vector<std::string> SnapshotSeries::existing(const Job& job) const {
  std::vector<std::string> names;
  if (every == 0 && moments.empty()) return names;
  if (output.is_array) {
    for (const ArrayInfo& array : job.arrays()) {
      if (has(array.name)) names.push_back(array.name);
    }
  } else {
    const std::string folder = output.name.substr(0, output.name.rfind('/') + 1);
    const std::string stem = folder + fs::path(output.name).stem().string();
    std::error_code ignored;  // Writing there will say what is wrong.
    for (const auto& entry : fs::directory_iterator(folder + ".", ignored)) {
      const std::string name = folder + entry.path().filename().string();
      if (name.starts_with(stem) && has(name)) names.push_back(name);
    }
  }
  std::ranges::sort(names);
  return names;
}

std::string SnapshotSeries::description() const {
  return fmt::format("{} every {} to {}, and at {}", output.name, every, last_step,
                     fmt::join(moments, ","));
}

std::string refusal_to_replace(const std::vector<std::string>& snapshots) {
  if (snapshots.empty()) return "";
  return fmt::format(
      "this run's snapshots could replace {}{}. Give another --output, move what is in the way, or "
      "give --overwrite",
      snapshots[0], snapshots.size() > 1 ? fmt::format(" and {} more", snapshots.size() - 1) : "");
}

void check_snapshot_keeps_input(const Destination& snapshot, const TableReader& input) {
  if (snapshot.is_array && snapshot.name == input.array) {
    throw UsageError(snapshot.name + ": a snapshot would replace this input; give another output");
  }
  check_keeps_input(snapshot, input);
}

void check_snapshots(const NbodyTask& task, const TableReader& input, bool is_comoving) {
  constexpr std::uint64_t kSnapshotsToTry = 1000;
  check_snapshots_keep_input(task, input);
  std::vector<Destination> snapshots;
  for (const double moment : task.snapshot_at) {
    snapshots.push_back(snapshot_at(task.output, moment, is_comoving));
    check_snapshot_keeps_input(snapshots.back(), input);
  }
  const std::uint64_t every = task.snapshot_every;
  const std::uint64_t most = every == 0 ? 0 : task.steps.value_or(UINT64_MAX) / every;
  for (std::uint64_t count = 1; count <= std::min(kSnapshotsToTry, most); ++count)
    snapshots.push_back(snapshot_after(task.output, count * every));
  check_snapshots_escape_wildcard(task, input, snapshots);
}

}  // namespace epocharray::trees
