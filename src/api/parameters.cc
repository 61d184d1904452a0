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

}  // namespace

void Parameters::declare(std::string_view name, std::string_view value) {
  const std::string summary = summary_of(value);
  const auto [known, is_new] = declared_.emplace(name, summary);
  if (is_new) unsaved_.insert(*known);
  if (known->second == summary) return;
  throw UsageError(fmt::format("parameter '{}' is {}, but this program has declared it as {}", name,
                               summary, known->second));
}

std::optional<std::string> Parameters::compare_with(const Metadata& metadata, uint64_t run) {
  for (auto mine = unsaved_.begin(); mine != unsaved_.end();) {
    const std::string* saved = metadata.parameter_of(run, mine->first);
    if (saved != nullptr && *saved != mine->second) {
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
  for (const auto& [name, value] : unsaved_) {
    wire::Parameter& parameter = *contribution.add_parameters();
    parameter.set_name(name);
    parameter.set_value(value);
  }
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
  if (parameters_.are_all_saved()) return;
  const std::optional<std::string> difference = runtime_.enter([&](Worker& worker) {
    return parameters_.compare_with(phases_of(worker), run_in_store(worker, rank_info_.run));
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
