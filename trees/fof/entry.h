// A group on its way to its place in the catalogue.
#pragma once

#include "dataflow/shuffle/sorted_records.h"
#include "trees/fof/fof.h"

namespace epocharray::trees::fof {

struct [[gnu::packed]] alignas(4) Entry {
  Group group;
  std::uint64_t first_id;  ///< The lowest of the members'.
  std::uint64_t fragment;  ///< The lowest of the group's.
  std::uint32_t padding;   ///< Blocks of 72-byte records are compressed, and of 68-byte ones not.

  /// The order of the catalogue, without a branch.
  friend bool operator<(const Entry& a, const Entry& b) {
    return a.group.members + (a.first_id < b.first_id) > b.group.members;
  }
  static void sort(std::span<Entry> entries);
};

/// Collective. For the SortedRecords of the entries, from the groups in a short stretch of each
/// item.
Array<Entry> estimate_splitters(Job& job, const std::string& name, const Tree& tree,
                                const Settings& settings);

/// Of a group, or of some of its points.
struct Sums {
  /// A point's weight is its mass plus this, so that a group without mass has a centre too. It is
  /// lost in the rounding of any float32 but 0.
  static constexpr double kLeastWeight = 0x1p-300;

  std::uint64_t members = 0;
  std::uint64_t first_id = ~std::uint64_t{0};
  double weight = 0;
  Position moment{}, momentum{};

  /// Fills `into` with those of each label.
  static void of_labels(std::span<const Point> points, std::span<const std::uint16_t> labels,
                        std::vector<Sums>& into);
  void add(const Sums& other);
  Entry entry(std::uint64_t fragment, const Space& space) const;
};

/// Sends an item's groups to be sorted, if they are large enough.
class EntryWriter {
 public:
  EntryWriter(Shuffle::Writer writer, const Space& space, const Settings& settings)
      : writer_(writer), space_(space), min_members_(settings.min_members) {}

  void add(std::uint64_t fragment, const Sums& sums) {
    if (sums.members < min_members_) return;
    const Entry entry = sums.entry(fragment, space_);
    std::memcpy(writer_.append(1).data(), &entry, sizeof entry);
  }
  void close() { writer_.close(); }

 private:
  Shuffle::Writer writer_;
  const Space& space_;
  std::uint64_t min_members_;
};

}  // namespace epocharray::trees::fof
