#include "data/view/scatter.h"

#include <cstring>

namespace epocharray {
namespace {

/// Limits the size of a claim's messages.
constexpr size_t kMaxItemsPerRequest = 1 << 16;
/// The records are read from random places in the program's memory, so they are prefetched into the
/// CPU's cache this far ahead.
constexpr size_t kPrefetchDistance = 8;
/// A large scatter may never have to wait. It yields the loop between slices, so that it does not
/// delay the heartbeats.
constexpr Duration kYield = std::chrono::microseconds(1);

}  // namespace

Scatter::Scatter(Dependencies dependencies, const ArrayShape& shape, ScatterOrder& order,
                 std::span<const std::byte> records)
    : deps_(dependencies), shape_(shape), order_(order), records_(records) {}

template <class Visitor>
void Scatter::take_block(Items& items, const Visitor& visit) const {
  const uint32_t record_bytes = shape_.record_bytes();
  const uint64_t per_block = shape_.used_bytes() / record_bytes;
  const uint64_t first = items.front().index / per_block * per_block;
  for (; !items.empty() && items.front().index - first < per_block; items = items.subspan(1)) {
    const auto offset = static_cast<uint32_t>(items.front().index - first) * record_bytes;
    visit(items.front(), shape_.with_padding({offset, offset + record_bytes}));
  }
}

// ---- Claiming

Task<std::optional<Refusal>> Scatter::claim() {
  for (int tries = 0;; ++tries) {
    BatchClaim batch = deps_.claimant.begin_batch(tries);
    try {
      co_await add_claims(batch);
    } catch (const UsageError&) {
      deps_.scope.spawn(batch.resolve(false));
      throw;
    }
    Task<> resolution = batch.resolve(!batch.has_failed());
    if (!batch.has_failed() || batch.refusal()) {
      deps_.scope.spawn(std::move(resolution));
      co_return batch.refusal();
    }
    co_await resolution;
    co_await sleep(deps_.context.loop, batch.pause());
  }
}

Task<> Scatter::add_claims(BatchClaim& batch) {
  for (order_.rewind(); !order_.at_end() && !batch.has_failed();) {
    for (Items rest = order_.next_slice(); !rest.empty() && !batch.has_failed();) {
      const Items items = rest.first(std::min(rest.size(), kMaxItemsPerRequest));
      rest = rest.subspan(items.size());
      const std::vector<Claim> claims = claims_for(items);
      co_await batch.add(claims);
    }
    if (!order_.at_end()) co_await sleep(deps_.context.loop, kYield);
  }
}

std::vector<Claim> Scatter::claims_for(Items items) const {
  std::vector<Claim> claims;
  while (!items.empty()) {
    const BlockId block = shape_.block_of(items.front().index);
    if (claims.empty() || claims.back().first != extent_of(block)) {
      claims.push_back({extent_of(block)});
    }
    const uint32_t start = place_in_extent(block, shape_.block_bytes()).begin;
    take_block(items, [&](const ScatterOrder::Item& item, Interval bytes) {
      deps_.open_writes.check_not_open(shape_, {item.index, item.index + 1});
      claims.back().bytes.add({start + bytes.begin, start + bytes.end});
    });
  }
  return claims;
}

// ---- Writing

Task<> Scatter::write() {
  for (order_.rewind(); !order_.at_end();) {
    co_await write_slice(order_.next_slice());
    if (!order_.at_end()) co_await sleep(deps_.context.loop, kYield);
  }
}

Task<> Scatter::write_slice(Items items) {
  Writer& writer = deps_.writer;
  const uint32_t record_bytes = shape_.record_bytes();
  const auto record_at = [&](const ScatterOrder::Item& item) {
    return records_.data() + item.position * record_bytes;
  };
  IntervalSet written;
  while (!items.empty()) {
    const ExtentId extent = extent_of(shape_.block_of(items.front().index));
    const Writer::Permit permit = co_await writer.permit_to_post(extent);
    while (!items.empty() && extent_of(shape_.block_of(items.front().index)) == extent) {
      const BlockId block = shape_.block_of(items.front().index);
      while (!writer.can_post(block)) co_await writer.wait_to_post(block);
      std::byte* const contents = writer.begin_post(permit, block);
      written.erase_all();
      take_block(items, [&](const ScatterOrder::Item& item, Interval bytes) {
        __builtin_prefetch(record_at(items[std::min(kPrefetchDistance, items.size() - 1)]));
        std::memcpy(contents + bytes.begin, record_at(item), record_bytes);
        if (bytes.size() > record_bytes) {
          std::memset(contents + bytes.begin + record_bytes, 0, bytes.size() - record_bytes);
        }
        written.add(bytes);
      });
      writer.post(permit, block, written, contents);
    }
  }
}

}  // namespace epocharray
