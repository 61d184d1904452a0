#include "api/parameters.h"

#include <fmt/format.h>
#include <isa-l/crc64.h>

#include "api/client.h"
#include "api/stopped_run.h"
#include "launcher/link/launcher_link.h"

namespace epocharray {
namespace detail {
namespace {

constexpr size_t kMaxWholeBytes = 256;
constexpr size_t kShownBytes = 160;

/// A value may be a list of a million files. Of a long one, only this summary is kept.
std::string summary_of(std::string_view value) {
  if (value.size() <= kMaxWholeBytes) return std::string(value);
  size_t shown = kShownBytes;
  while (shown > 0 && (value[shown] & 0xC0) == 0x80) --shown;  // Don't cut a UTF-8 character.
  const uint64_t sum =
      crc64_ecma_refl(0, reinterpret_cast<const unsigned char*>(value.data()), value.size());
  return fmt::format("{}... ({} bytes, checksum {:016x})", value.substr(0, shown), value.size(),
                     sum);
}

std::string why_code_is_refused(const std::string& file) {
  if (file == kHook) {
    return fmt::format(
        "this job can't be compared with the run that it continues: one of the two has run without "
        "the launcher's libepocharray_hook.so, so code that it has used and unloaded may have "
        "changed. If you have changed none, add --may-differ '{}'. For later runs, keep that "
        "library in ../lib beside the command, and let wrappers and containers pass on LD_PRELOAD",
        file);
  }
  return fmt::format(
      "this job is not like the run that it continues: {0} has changed since that run loaded it. "
      "Put it back. If you have mended or upgraded it, and the saved phases are still right, use "
      "--resume-changed and no --resume. If it has no bearing on the answer, add --may-differ "
      "'{0}'",
      file);
}

}  // namespace

void Parameters::declare(const Code& code) {
  const std::lock_guard lock(mutex_);
  const auto [known, is_new] = declared_.emplace(kOfCode + code.name, code.digest);
  if (is_new) unsaved_.insert(*known);
  if (known->second != code.digest) reloaded_file_ = code.file;
  files_[known->first] = code.file;
}

bool Parameters::are_all_saved() const {
  const std::lock_guard lock(mutex_);
  return unsaved_.empty() && !reloaded_file_;
}

void Parameters::declare(std::string_view name, std::string_view value) {
  if (name.starts_with('\t')) throw UsageError("a parameter's name can't begin with a tab");
  const std::lock_guard lock(mutex_);
  const std::string summary = summary_of(value);
  const auto [known, is_new] = declared_.emplace(name, summary);
  if (is_new) unsaved_.insert(*known);
  if (known->second == summary) return;
  throw UsageError(fmt::format("parameter '{}' is {}, but this program has declared it as {}", name,
                               summary, known->second));
}

std::optional<std::string> Parameters::compare_with(const Metadata& metadata, uint64_t run,
                                                    bool is_job_new) {
  const std::lock_guard lock(mutex_);
  if (reloaded_file_) return why_code_is_refused(*reloaded_file_);
  const auto of_code = [](const char* name) { return kOfCode + std::string(name); };
  if (is_job_new && sync_ == Sync::all && unsaved_.contains(of_code(kHook))) {
    if (metadata.parameter_of(run, of_code(kUnseenCode)) != nullptr)
      return why_code_is_refused(kHook);
    is_resume_ = metadata.parameter_of(run, of_code(kHook)) != nullptr;
  }
  if (is_resume_ && unsaved_.contains(of_code(kUnseenCode))) return why_code_is_refused(kHook);
  for (auto mine = unsaved_.begin(); mine != unsaved_.end();) {
    const bool is_code = files_.contains(mine->first);
    const std::string* saved =
        is_code && sync_ == Sync::replacement ? nullptr : metadata.parameter_of(run, mine->first);
    if (saved != nullptr && *saved != mine->second) {
      if (is_code) return why_code_is_refused(files_.at(mine->first));
      return fmt::format(
          "parameter '{}' is {} here, but the run that this one continues has {}: give it that "
          "value, or begin a new run",
          mine->first, mine->second, *saved);
    }
    mine = saved != nullptr ? unsaved_.erase(mine) : std::next(mine);
  }
  return std::nullopt;
}

void Parameters::add_unsaved_to(wire::Outcome& contribution) const {
  const std::lock_guard lock(mutex_);
  auto& parameters = *contribution.mutable_parameters();
  if (sync_ == Sync::replacement) parameters.Add()->set_name(kOfCode);
  for (const auto& [name, value] : sync_ == Sync::news ? unsaved_ : declared_) {
    wire::Parameter& parameter = *parameters.Add();
    parameter.set_name(name);
    parameter.set_value(value);
  }
  std::sort(parameters.pointer_begin(), parameters.pointer_end(),
            [](const auto* a, const auto* b) { return a->name() < b->name(); });
}

void Client::declare_parameter(std::string_view name, std::string_view value) {
  if (rules_.has_left()) throw UsageError(fmt::format("parameter '{}' came after leave", name));
  if (rules_.is_in_phase()) {
    throw UsageError(fmt::format(
        "parameter '{}' was declared inside a phase, which a resume would skip. Declare it before",
        name));
  }
  parameters_.declare(name, value);
  check_parameters();
}

void Client::check_parameters() {
  const Settings& settings = runtime_.settings();
  // Our own commands keep their saved runs going across releases. Without a launcher none goes on.
  if (!settings.command.is_own && !settings.command.words.empty()) {
    for (const Code& code : take_new_code()) {
      const auto names_it = [&](const std::string& word) { return is_named_by(word, code); };
      if (std::ranges::none_of(settings.inputs.may_differ, names_it)) parameters_.declare(code);
    }
  }
  using Sync = Parameters::Sync;
  const bool replaces = settings.start == Start::resume_changed && !rank_info_.was_under_way;
  parameters_.expect(has_committed_ ? Sync::news : replaces ? Sync::replacement : Sync::all);
  if (parameters_.are_all_saved()) return;
  const std::optional<std::string> difference = runtime_.enter([&](Worker& worker) {
    return parameters_.compare_with(phases_of(worker), run_in_store(worker, rank_info_.run),
                                    !rank_info_.was_under_way);
  });
  if (!difference) return;
  // The others are right, and need not stop for a worker that has come with the wrong value.
  if (rank_info_.was_under_way) exit_as_unfit(*difference);
  throw UsageError(*difference);
}

}  // namespace detail

void Job::parameter(std::string_view name, std::string_view value) {
  client_->declare_parameter(name, value);
}

}  // namespace epocharray
