// Who has claimed each byte of an extent.
#pragma once

#include <vector>

#include "base/interval_set.h"
#include "storage/spill/packing.h"

namespace epocharray {

/// A large extent can hold more separate claims than fit in a message, or in a turn of the loop. So
/// recalls and lock-aheads cover about this much of it at a time: one extent of the default blocks.
constexpr uint32_t kClaimPieceBytes = 2 << 20;

/// A few claims are a sorted list. Once there are more, the extent is cut into pages of 64 KiB,
/// each with a list of its own. A page whose list would outgrow a bitmap becomes a bitmap, with a
/// few bits for each record. So a claim takes a short, bounded time however many there are, and
/// dense claims of 8-byte records by up to 15 workers take a sixteenth of their size.
class ClaimMap {
 public:
  /// A small number for a claimant, from 1 on. The fewer there are, the smaller the bitmaps.
  using Claimant = uint16_t;
  struct Run {
    Interval bytes;
    Claimant claimant = 0;
  };

  /// Nobody else may have any of the bytes.
  void add(Interval bytes, Claimant claimant);
  void add(const IntervalSet& bytes, Claimant claimant);

  /// The first of these bytes that another claimant has.
  std::optional<Run> first_conflict(const IntervalSet& bytes, Claimant claimant) const;
  bool covers(Interval bytes, Claimant claimant) const;
  IntervalSet bytes_of(Claimant claimant, Interval window) const;
  /// The first byte from `offset` on that anybody has claimed.
  std::optional<uint32_t> first_from(uint32_t offset) const;

  /// The range around some of a claimant's bytes, up to the nearest claims of other claimants.
  struct Neighbourhood {
    Interval free_of_others;
    Interval own_span;  ///< From the claimant's first byte in that range to its last.
    uint32_t own_bytes = 0;
  };
  Neighbourhood neighbourhood_of(Interval bytes, Claimant claimant, uint32_t extent_bytes) const;

  size_t heap_bytes() const;
  void pack(Packer& packer) const;
  static ClaimMap unpack(Unpacker& packed);

 private:
  using List = absl::InlinedVector<Run, 1>;

  /// A cell for each `unit` bytes of a page. The last cell may be shorter.
  struct Bitmap {
    uint32_t unit = 0;  // The greatest common divisor of the claims' offsets in the page.
    uint32_t cell_bits = 0;
    std::vector<uint16_t> words;

    Claimant at(uint32_t cell) const;
    /// False if the cells are too coarse or too narrow for this run.
    bool try_add(const Run& run);
  };
  /// Offsets count from the page's start. It has a list or a bitmap.
  struct Page {
    List list;
    Bitmap bitmap;

    void add(const Run& run);
    void make_bitmap_if_smaller();
    size_t heap_bytes() const;
    template <class Visitor>
    bool visit(Interval window, const Visitor& visitor) const;
  };

  /// Calls `visitor(run)` for the claims in the window, in order, for as long as it returns true.
  template <class Visitor>
  bool visit(Interval window, const Visitor& visitor) const;
  void add_to_pages(Run run);

  List list_;  // Until there are pages.
  std::vector<Page> pages_;
  size_t pages_heap_bytes_ = 0;
};

}  // namespace epocharray
