// Records of which no sound copy is within reach: naming them, and giving them up.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/settings.h"
#include "cluster/metadata/metadata.h"
#include "epocharray/job.hpp"

namespace epocharray {

struct LostRange {
  std::string array;
  Range records;  ///< As they are stored.
  RowRange rows;
};

/// The records of a run list of blocks.
std::vector<LostRange> records_in(std::string_view blocks, const Metadata& metadata);

/// The same for a user: ranges whose rows overlap are joined, so `records` means nothing.
std::vector<LostRange> rows_in(std::string_view blocks, const Metadata& metadata);

std::string describe(const LostRange& range);

/// Throws to keep these ranges.
using ApproveLoss = std::function<void(const Job&, const std::vector<LostRange>&)>;

struct GivenUp {
  bool has_committed = false;
  std::vector<LostRange> ranges;  ///< Empty also in a worker that was restarted after the commit.
};

/// A job's program. It audits every disk, and sets all records that have no sound copy to zeros, in
/// one commit. If there are none, it commits nothing.
///
/// That commit replaces the store's last run, since a resume would take the zeros for saved work.
/// Throws DataUnavailable if a worker that has blocks is absent, unless its machine is in `gone`.
GivenUp give_up_lost_records(Settings worker, const std::vector<std::string>& gone,
                             const ApproveLoss& approve);

}  // namespace epocharray
