#include "random_calls.h"

#include <algorithm>
#include <cstring>

namespace epocharray::test {
namespace {

constexpr uint64_t kMaxBatchBlocks = 8;

bool intersect(std::span<const Range> some, std::span<const Range> others) {
  return std::ranges::any_of(some, [&](Range a) {
    return std::ranges::any_of(others, [&](Range b) { return a.begin < b.end && b.begin < a.end; });
  });
}

/// Where each checkout of a batch must lie.
std::vector<Range> cut_at_blocks(const RawArray& array, std::span<const Range> ranges) {
  std::vector<Range> pieces;
  for (const Range range : ranges) {
    for (uint64_t begin = range.begin; begin < range.end; begin = pieces.back().end) {
      pieces.push_back({begin, std::min(range.end, array.block_of(begin).end)});
    }
  }
  return pieces;
}

}  // namespace

class RandomCalls::Turn {
 public:
  Turn(RandomCalls& calls, size_t array, const std::vector<Range>& ranges) : calls_(calls) {
    std::unique_lock lock(calls.mutex_);
    calls.turn_ended_.wait(lock, [&] {
      return std::ranges::none_of(calls.busy_, [&](const Busy& other) {
        return other.array == array && intersect(other.ranges, ranges);
      });
    });
    place_ = calls.busy_.insert(calls.busy_.end(), {array, ranges});
  }
  Turn(const Turn&) = delete;
  ~Turn() {
    const std::lock_guard lock(calls_.mutex_);
    calls_.busy_.erase(place_);
    calls_.turn_ended_.notify_all();
  }

 private:
  RandomCalls& calls_;
  std::list<Busy>::iterator place_;
};

RandomCalls::RandomCalls(Job& job, Model committed)
    : rank_(job.rank()), model_(std::move(committed)) {
  for (const ModelArray& array : model_) arrays_.push_back(job.on(job.array(array.info())));
}

bool RandomCalls::can_pin(size_t array, std::span<const Range> ranges) const {
  return cut_at_blocks(arrays_[array], ranges).size() <= kMaxBatchBlocks;
}

/// Some records of the ranges, in any order and with repeats.
void RandomCalls::gather(Dice& dice, size_t array, const std::vector<Range>& ranges) {
  std::vector<uint64_t> indices;
  for (int draw = 0; draw < 200; ++draw) {
    const Range range = ranges[dice.below(ranges.size())];
    if (!range.empty()) indices.push_back(range.begin + dice.below(range.size()));
  }
  const size_t record_bytes = arrays_[array].info().record_bytes;
  std::vector<std::byte> bytes(indices.size() * record_bytes);
  arrays_[array].gather(indices, bytes);
  for (size_t at = 0; at < indices.size(); ++at) {
    model_[array].compare(indices[at], std::span(bytes).subspan(at * record_bytes, record_bytes));
  }
}

void RandomCalls::read(Dice& dice, size_t array, std::vector<Range> ranges) {
  const Turn turn(*this, array, ranges);
  const RawArray& real = arrays_[array];
  const ModelArray& model = model_[array];
  const std::vector<Range> pieces = cut_at_blocks(real, ranges);
  if (dice.one_in(4)) real.prefetch(ranges);
  if (dice.one_in(3)) {
    for (const Range range : ranges) {
      std::vector<std::byte> bytes(model.bytes(range).size());
      real.get(range.begin, bytes);
      model.compare(range.begin, bytes);
    }
  } else if (dice.one_in(4)) {
    size_t total = 0;
    for (const Range range : ranges) total += model.bytes(range).size();
    std::vector<std::byte> bytes(total);
    real.get_scattered(ranges, bytes);
    std::span<const std::byte> rest = bytes;
    for (const Range range : ranges) {
      model.compare(range.begin, rest.first(model.bytes(range).size()));
      rest = rest.subspan(model.bytes(range).size());
    }
  } else if (dice.one_in(4)) {
    gather(dice, array, ranges);
  } else if (can_pin(array, ranges) && dice.one_in(2)) {
    const auto batch = real.read_batch(ranges);
    ASSERT_EQ(batch.size(), pieces.size());
    for (size_t index = 0; index < batch.size(); ++index) {
      ASSERT_EQ(model.compare(pieces[index].begin, batch[index].span()), pieces[index].end);
    }
  } else {
    for (const Range piece : pieces) {
      ASSERT_EQ(model.compare(piece.begin, real.read(piece).span()), piece.end);
    }
  }
}

void RandomCalls::write(Dice& dice, size_t array, std::vector<Range> ranges) {
  const Turn turn(*this, array, ranges);
  const uint64_t version = dice.any();
  if (dice.one_in(4)) {
    arrays_[array].prefetch(ranges, dice.one_in(2) ? Intent::write : Intent::overwrite);
  }
  if (can_pin(array, ranges) && !dice.one_in(4)) {
    return logged(array, ranges, version, [&] { write_in_place(dice, array, ranges, version); });
  }
  for (const Range& range : ranges) {
    logged(array, {&range, 1}, version, [&] { put(array, range, version); });
  }
}

void RandomCalls::write_in_place(Dice& dice, size_t array, std::span<const Range> ranges,
                                 uint64_t version) {
  const RawArray& real = arrays_[array];
  ModelArray& model = model_[array];
  const std::vector<Range> pieces = cut_at_blocks(real, ranges);
  const bool shows_bytes = dice.one_in(2);
  std::vector<Checkout<std::byte>> batch;
  if (pieces.size() == 1) {
    batch.push_back(shows_bytes ? real.write(pieces[0]) : real.overwrite(pieces[0]));
  } else {
    batch = shows_bytes ? real.write_batch(ranges) : real.overwrite_batch(ranges);
  }
  ASSERT_EQ(batch.size(), pieces.size());
  for (size_t index = 0; shows_bytes && index < batch.size(); ++index) {
    model.compare(pieces[index].begin, batch[index].span());
  }
  for (const Range range : ranges) model.write(range, version);
  for (size_t index = 0; index < batch.size(); ++index) {
    const std::span<const std::byte> bytes = model.bytes(pieces[index]);
    ASSERT_EQ(batch[index].size(), bytes.size());
    std::memcpy(batch[index].data(), bytes.data(), bytes.size());
  }
}

void RandomCalls::put(size_t array, Range range, uint64_t version) {
  ModelArray& model = model_[array];
  const std::vector<std::byte> bytes = model.contents_of(range, version);
  arrays_[array].put(range.begin, bytes);
  model.write(range, version);
}

void RandomCalls::discard(size_t array, Range range) {
  const Turn turn(*this, array, {range});
  logged(array, {&range, 1}, 0, [&] {
    arrays_[array].discard(range);
    model_[array].write(range, 0);
  });
}

void RandomCalls::logged(size_t array, std::span<const Range> ranges, uint64_t version,
                         const std::function<void()>& call) {
  bool granted = true;
  try {
    call();
  } catch (const Overlap&) {
    granted = false;
    // A refusal changes no byte. Looking at once also catches one that a later write would hide.
    for (const Range piece : cut_at_blocks(arrays_[array], ranges.first(1))) {
      model_[array].compare(piece.begin, arrays_[array].read(piece).span());
    }
  }
  const std::lock_guard lock(mutex_);
  const auto number = uint32_t(log_.size());
  for (const Range range : ranges) {
    log_.push_back({range, version, number, uint16_t(rank_), uint8_t(array), granted});
  }
}

}  // namespace epocharray::test
