// The helpers that copies.cc shares with checkouts.cc.
#pragma once

#include "api/array_state.h"
#include "api/client.h"
#include "data/view/open_writes.h"

namespace epocharray::detail {

/// The range as a part of one block. Returns nothing if the range is empty, fills its block, or
/// crosses into another block. The range must be in bounds.
inline std::optional<BlockPart> as_block_part(const ArrayState& array, Range range) {
  const uint64_t index = range.begin / array.records_per_block;
  const uint64_t offset = range.begin - index * array.records_per_block;
  if (range.empty() || range.size() >= array.records_per_block ||
      offset + range.size() > array.records_per_block) {
    return std::nullopt;
  }
  const auto bytes_of = [&](uint64_t records) {
    return static_cast<uint32_t>(records) * array.info.record_bytes;
  };
  return BlockPart{block_at(array.id, index),
                   {bytes_of(offset), bytes_of(offset + range.size())},
                   array.info.record_bytes,
                   bytes_of(array.records_per_block)};
}

/// As RawArray::write_batch or `overwrite_batch`, except that the latter's memory is not zeroed.
/// The caller must fill all of it.
std::vector<Checkout<std::byte>> open_writes(Target target, std::span<const Range> ranges,
                                             Intent intent);

/// A lost extent reads as zeros, and a remake shows half-made values. Only recipes may see those.
/// Whoever else reads a derived array then is late with an aborted attempt's work.
class ReadGuard {
 public:
  /// Make it on the reading thread. `handle` is the attempt that the RawArray names, if any.
  ReadGuard(const ArrayState& array, AttemptId handle)
      : client_(array.client),
        array_(array.id),
        handle_(handle),
        is_needed_(array.is_derived() && !is_running_recipe()) {}

  /// Call it on the loop, where no recovery can come between the check and the read.
  bool refuses(const Attempt& attempt) const;

  /// As Runtime::in_attempt. Throws EpochAborted if the read is refused.
  template <class T>
  T read(const auto& operation) const {
    bool is_refused = false;
    const auto checked = [&](Attempt& attempt) {
      // An EpochAborted that is thrown on the loop would abort the running attempt.
      is_refused = refuses(attempt);
      if (is_refused) throw UsageError("the array is being remade");
      return operation(attempt);
    };
    try {
      return client_->runtime().in_attempt<T>(monitoring::Use::reads, std::cref(checked));
    } catch (const UsageError&) {
      if (!is_refused) throw;
    }
    throw EpochAborted(
        "a derived array was read while its lost records are being remade. A thread that works "
        "for the recipe must read that array through a handle from `on`");
  }

 private:
  Client* client_;
  ArrayId array_;
  AttemptId handle_;
  bool is_needed_;
};

/// For a change of several blocks, which must not fail halfway. Throws CacheExhausted if the
/// program has pinned every frame.
void check_cache_has_room(Target target);
/// Writes records of one block as a scatter does, which is slow but needs no frame. It lets such a
/// change go on if other threads have since pinned every frame.
void write_past_cache(Target target, Range range, std::span<const std::byte> from);

/// As KeptReads::wants_single_reads. If it does, this returns the size of the ranges.
std::optional<size_t> wants_single_reads(const ArrayState& array, std::span<const Range> ranges);

/// Times a single read or write of a few records that was not a hit, so that the report can say
/// when a batch would have been faster. It does nothing for a larger range.
class SmallCall {
 public:
  SmallCall(const ArrayState& array, uint64_t records, monitoring::SmallCalls::Kind kind)
      : runtime_(records * kSmallRangesPerBlock <= array.records_per_block
                     ? &array.client->runtime()
                     : nullptr),
        kind_(kind),
        began_(runtime_ != nullptr ? Time::clock::now() : Time()) {}
  SmallCall(const SmallCall&) = delete;
  SmallCall& operator=(const SmallCall&) = delete;
  ~SmallCall() {
    if (runtime_ != nullptr) runtime_->add_small_call(kind_, Time::clock::now() - began_);
  }

 private:
  static constexpr uint64_t kSmallRangesPerBlock = 16;

  Runtime* const runtime_;
  const monitoring::SmallCalls::Kind kind_;
  const Time began_;
};

}  // namespace epocharray::detail
