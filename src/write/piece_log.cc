#include "write/piece_log.h"

#include <cstring>

namespace epocharray {
namespace {

/// The index lies outside the cache's budget, and the heap holds on to a good deal more than is
/// live.
constexpr size_t kMaxIndexBytes = 2 << 20;
constexpr size_t kIndexBytesPerBlock = 128;
/// The segments may take a sixteenth of the disk's quota.
constexpr uint64_t kQuotaDivisor = 16;
/// How long after the last finished block the others are still expected.
constexpr Duration kPatience = std::chrono::milliseconds(500);

}  // namespace

PieceLog::PieceLog(Context& context, SpillArea& spill, BufferPool& reserve, Cache& cache,
                   Scope& scope)
    : context_(context),
      block_bytes_(static_cast<uint32_t>(reserve.buffer_bytes())),
      segments_(context, spill, reserve, cache, scope) {}

Task<> PieceLog::append(BlockId block, const IntervalSet& bytes,
                        std::span<const std::byte> packed) {
  for (Interval rest : bytes) {
    while (rest.size() > 0) {
      if (segments_.room() == 0) co_await segments_.make_room();
      const uint32_t size = std::min(rest.size(), segments_.room());
      add(block, {segments_.put(packed.first(size)), {rest.begin, rest.begin + size}});
      packed = packed.subspan(size);
      rest.begin += size;
    }
  }
  context_.counters.add(Counter::pieces_logged, bytes.count());
}

void PieceLog::add(BlockId block, Piece piece) {
  const auto [found, is_new] = index_.try_emplace(block);
  if (is_new) found->second = order_.emplace(order_.end(), block, context_.loop);
  found->second->bytes += piece.bytes.size();
  found->second->pieces.push_back(piece);
  ++pieces_;
}

PieceLog::Pieces PieceLog::take(BlockId block) {
  const auto found = index_.extract(block);
  if (!found) return {};
  Pieces pieces = std::move(found.mapped()->pieces);
  found.mapped()->taken.notify_all();
  order_.erase(found.mapped());
  pieces_ -= pieces.size();
  return pieces;
}

Task<IntervalSet> PieceLog::replay(BlockId block, Buffer image) {
  if (patient_until_ && is_ripe(block)) patient_until_ = context_.loop.now() + kPatience;
  Pieces pieces = take(block);
  for (const Piece& piece : pieces) {
    if (segments_.find(piece.run) == nullptr) co_await segments_.load(piece.run);
    std::memcpy(image.data() + piece.bytes.begin, segments_.find(piece.run), piece.bytes.size());
    segments_.release(piece.run);
  }
  std::ranges::sort(pieces, {}, [](const Piece& piece) { return piece.bytes.begin; });
  IntervalSet filled;
  for (const Piece& piece : pieces) filled.add(piece.bytes);
  co_return filled;
}

void PieceLog::forget(BlockId block) {
  for (const Piece& piece : take(block)) segments_.release(piece.run);
}

Task<> PieceLog::keep_pace(BlockId block) {
  const auto found = index_.find(block);
  if (found == index_.end() || !segments_.is_crowded()) co_return;
  const Time now = context_.loop.now();
  if (!patient_until_) patient_until_ = now + kPatience;
  if (now >= *patient_until_) co_return;
  context_.counters.add(Counter::writers_paced);
  co_await found->second->taken.wait_for(*patient_until_ - now);
}

bool PieceLog::is_in_memory(BlockId block) const {
  return std::ranges::all_of(index_.at(block)->pieces, [&](const Piece& piece) {
    return segments_.find(piece.run) != nullptr;
  });
}

bool PieceLog::is_ripe(BlockId block) const {
  const auto found = index_.find(block);
  return found != index_.end() && found->second->bytes >= block_bytes_;
}

std::optional<BlockId> PieceLog::oldest(const std::function<bool(BlockId)>& is_eligible) const {
  for (const Logged& logged : order_) {
    if (is_eligible(logged.block)) return logged.block;
  }
  return std::nullopt;
}

bool PieceLog::is_overfull() const {
  return order_.size() * kIndexBytesPerBlock + pieces_ * sizeof(Piece) > kMaxIndexBytes ||
         segments_.count() * block_bytes_ > context_.settings.disk_bytes / kQuotaDivisor;
}

}  // namespace epocharray
