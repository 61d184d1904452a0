// Finds ids that two files share, exactly, among more ids than fit in memory.
#pragma once

#include "dataflow/formats/hdf5_windows.h"

namespace epocharray::dataflow::hdf5 {

struct IdInPiece {
  std::int64_t id;
  std::uint64_t piece;  ///< The number of its file.

  friend auto operator<=>(const IdInPiece&, const IdInPiece&) = default;
};

struct IdSource {
  using Sink = std::function<void(std::span<const IdInPiece>)>;

  std::vector<std::uint64_t> counts;  ///< How many ids each item has.
  /// Thread-safe.
  std::function<void(std::uint64_t item, const Sink& sink)> read;
};

/// Whether an id is in two pieces. One piece may have it several times.
///
/// Collective: it shuffles the ids, and releases the `windows` once they are read. Without a `job`,
/// the caller sorts them all in memory.
bool do_pieces_share_ids(Job* job, const IdSource& source, Windows& windows);

}  // namespace epocharray::dataflow::hdf5
