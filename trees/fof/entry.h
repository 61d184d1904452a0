// A group, with the keys by which it is sorted into the catalogue.
#pragma once

#include "dataflow/shuffle/sorted_records.h"
#include "trees/fof/fof.h"

namespace epocharray::trees::fof {

struct [[gnu::packed]] alignas(4) Entry {
  Group group;
  std::uint64_t first_id;  ///< The lowest id among its members.
  std::uint64_t fragment;  ///< The lowest of its fragments.
  std::uint32_t padding;   ///< Blocks of 72-byte records compress; 68-byte ones don't.

  /// The order of the catalogue, without a branch.
  friend bool operator<(const Entry& a, const Entry& b) {
    return a.group.members + (a.first_id < b.first_id) > b.group.members;
  }
  static void sort(std::span<Entry> entries);
};

/// Collective. Returns splitters for the SortedRecords of the entries. They are estimated from the
/// groups in a short stretch of each item.
Array<Entry> estimate_splitters(Job& job, const std::string& name, const Tree& tree,
                                const Settings& settings);

/// Sums over a group, or over some of its points.
struct Sums {
  /// A point's weight is its mass plus this, so that a group without mass has a centre too. Added
  /// to any float32 mass but 0, it is lost in the rounding.
  static constexpr double kLeastWeight = 0x1p-300;

  std::uint64_t members = 0;
  std::uint64_t first_id = ~std::uint64_t{0};
  double weight = 0;
  Position moment{}, momentum{};

  /// Fills `into` with the sums of each label.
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
