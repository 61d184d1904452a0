// How far a program has come, and whether that agrees with the run that it continues.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "wire/records.pb.h"

namespace epocharray::detail {

/// A phase is known by its *ordinal*, which counts the saved phases before it. One that throws is
/// not saved and takes no ordinal, so those are counted too. Otherwise a worker that missed a
/// failure could take the program's next phase for the one that failed.
class PhaseCounter {
 public:
  uint64_t ordinal() const { return ordinal_; }
  /// The program's next phase, as a sync compares it among the workers and saves it.
  wire::Step step(std::string_view name) const;
  /// Throws UsageError unless that is the phase which was saved at this ordinal.
  void check_replays(std::string_view name, const wire::Step& saved) const;

  /// The phase was saved, now or by an earlier run.
  void pass();
  /// So was every phase up to this one.
  void pass_all_through(uint64_t ordinal);
  /// If `action` throws, the phase has failed.
  void count_failure_of(const std::function<void()>& action);

 private:
  uint64_t ordinal_ = 0;
  uint32_t failures_ = 0;  // Since the last saved phase.
};

/// A change of the catalogue outside a phase is a small phase of this name.
std::string name_of(const wire::Edit& edit);
/// That name says nothing of sizes and types. Throws UsageError unless those were saved too.
void check_same_edit(const wire::Edit& edit, const wire::Step& saved);
/// The same for the creations that were left to a phase.
void check_begins_with(const std::vector<wire::Edit>& edits, const wire::Step& saved);

}  // namespace epocharray::detail
