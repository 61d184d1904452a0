// Writing some pieces of a saved run again, from the same records in the same order.
#pragma once

#include "dataflow/shuffle/runs.h"

namespace epocharray::dataflow {

/// Gives the array the very bytes that Runs::write gave it there. The directory already says where
/// each record belongs, so this needs only a few MiB, however long the run is. That matters in a
/// remake, since the interrupted pass keeps its memory. For one thread, in a phase.
class RunRewriter {
 public:
  /// Writes the pieces of the buckets that are wanted, in those extents that have no home or, with
  /// `fills_all_extents`, in all.
  RunRewriter(const Runs& runs, std::uint64_t run,
              const std::function<bool(std::uint32_t bucket)>& is_wanted, bool fills_all_extents);

  bool wants_any() const { return !pieces_.empty(); }
  /// Takes the run's next records. False if a piece gets more than it had.
  [[nodiscard]] bool add(std::span<const std::byte> records,
                         std::span<const std::uint32_t> buckets);

 private:
  struct Piece {
    Range unwritten;
    bool is_padded;  // Nothing follows it in its last block.
    std::uint64_t waiting =
        0;  // Records in its buffer, which is written once it has `due` of them.
    std::uint64_t due = 0;
  };
  static constexpr std::uint32_t kUnwanted = UINT32_MAX;

  bool is_open(std::uint64_t record) const;
  std::byte* buffer_of(std::size_t piece);
  void flush(std::size_t index);
  void set_due(Piece& piece) const;

  const RawArray& records_;
  const std::uint64_t record_bytes_;
  const std::uint64_t first_extent_;
  std::vector<bool> is_extent_open_;
  std::vector<std::uint32_t> piece_of_;  // By bucket.
  std::vector<Piece> pieces_;
  std::uint64_t buffer_records_ = 0;  // For each piece.
  std::vector<std::byte> buffers_;
};

}  // namespace epocharray::dataflow
