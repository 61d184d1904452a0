// What the root takes over from the tries at a checkpoint that aborts have interrupted.
#pragma once

#include "checkpoint/format/series.h"
#include "checkpoint/rounds.pb.h"

namespace epocharray::checkpoint {

using KeptFiles = google::protobuf::RepeatedPtrField<KeptFile>;

/// Drops the offered files whose attempt has been ended, since those may be removed at any time.
/// Call it once the present attempt has its draft, which protects the others (format/series.h).
Task<> drop_ended(SharedFolder& folder, KeptFiles& offered);

/// Divides the extents of a checkpoint between offered files and new ones. A file is left out once
/// most of it is dead.
struct Salvage {
  /// Whether a file that has the extent as of `epoch` has it as the checkpoint needs it.
  using Fits = std::function<bool(uint64_t epoch, ExtentId)>;
  /// `needed` is a run list.
  Salvage(std::string_view needed, const KeptFiles& offered, const Fits& fits);

  KeptFiles taken;       ///< Each with only the extents that it is taken for.
  std::string to_write;  ///< A run list of the rest.
};

}  // namespace epocharray::checkpoint
