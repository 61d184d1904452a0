#include "ledger/record/named_runs.h"

#include <fmt/format.h>

#include <algorithm>

#include "ledger/record/inputs.h"

namespace epocharray {
namespace {

/// Every worker reads the list, so the older runs keep only a digest of their arguments.
constexpr int kEarlierRunsWithWords = 32;
/// And the oldest lose the digests of their files, once all have more than this.
constexpr int kMaxFilesOfEarlierRuns = 4096;

const std::string& name_of(const wire::EarlierRun& run) { return run.command().name(); }

NamedRun refuse_arguments(const wire::Command& known, const wire::Command& given) {
  return {NamedRun::is_refused,
          fmt::format("the run '{}' is of {}, but this job is `{}`. Nothing was changed. Give it "
                      "that run's arguments, or another name with --run",
                      known.name(),
                      known.words().empty() ? "other arguments" : "`" + known.words() + "`",
                      given.words())};
}

}  // namespace

NamedRun look_up_run(const wire::Run& last, const wire::Command& command,
                     const wire::Inputs& inputs) {
  if (command.name().empty()) return {};
  if (command.name() == last.command().name()) {
    if (command.resume_digest() == last.command().resume_digest()) return {NamedRun::is_last};
    return refuse_arguments(last.command(), command);
  }
  const auto run = std::ranges::find(last.earlier(), command.name(), name_of);
  if (run == last.earlier().end()) return {};
  if (command.digest() != run->command().digest()) return refuse_arguments(run->command(), command);
  if (run->state() == wire::Run::FINISHED) {
    const std::string names = differences(run->inputs(), inputs);
    if (names.empty()) return {NamedRun::has_finished};
    return {NamedRun::is_refused,
            fmt::format("the run '{}' has finished, but with other files. Nothing was changed. To "
                        "run it again, give another name with --run, or add --start-over. If its "
                        "answer still stands, add --may-differ '{}'",
                        command.name(), names)};
  }
  return {
      NamedRun::is_refused,
      fmt::format("the run '{}' was given up for another, and can't go on. Nothing was changed. "
                  "Give this job another name with --run, or add --start-over",
                  command.name())};
}

void hand_down_runs(const wire::Run& last, wire::Run& next) {
  auto& runs = *next.mutable_earlier() = last.earlier();
  if (!last.command().name().empty()) {
    wire::EarlierRun& run = *runs.Add();
    *run.mutable_command() = last.command();
    run.mutable_command()->clear_resume_digest();
    run.set_state(last.state());
    *run.mutable_inputs()->mutable_files() = last.inputs().files();
    *run.mutable_inputs()->mutable_contents() = last.inputs().contents();
    *run.mutable_inputs()->mutable_stamps() = last.inputs().stamps();
  }
  const auto own = std::ranges::find(runs, next.command().name(), name_of);
  if (own != runs.end()) runs.erase(own);
  if (runs.size() > kMaxEarlierRuns) runs.erase(runs.begin());
  if (runs.size() > kEarlierRunsWithWords)
    runs[runs.size() - kEarlierRunsWithWords - 1].mutable_command()->clear_words();
  int files = 0;
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    files +=
        run->inputs().files_size() + run->inputs().contents_size() + run->inputs().stamps_size();
    if (files > kMaxFilesOfEarlierRuns || run->inputs().files().empty()) run->clear_inputs();
  }
}

}  // namespace epocharray
