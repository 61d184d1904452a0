// Job::scratch: memory for the program, in exchange for frames of the cache.
#include <fmt/format.h>
#include <sys/mman.h>

#include "api/client.h"

namespace epocharray {
namespace {

/// Frames that the cache has lent out, so that their memory can be given back to the system.
class LentFrames {
 public:
  explicit LentFrames(Runtime& runtime) : runtime_(runtime) {}
  LentFrames(const LentFrames&) = delete;
  LentFrames& operator=(const LentFrames&) = delete;
  ~LentFrames() {
    if (detail::is_forked()) return;
    runtime_.enter([this](Worker& worker) {
      worker.memory().scratch_frames -= frames_.size();
      frames_.clear();
    });
  }

  /// Takes frames until it has `count`. If an abort interrupts it, the next call goes on from
  /// there.
  void take(size_t count) {
    Memory& memory = runtime_.enter([](Worker& worker) -> Memory& { return worker.memory(); });
    runtime_.in_attempt<void>(monitoring::Use::writes, [&](Attempt& attempt) -> Task<> {
      const auto keep = [&](Buffer frame) {
        frames_.push_back(std::move(frame));
        ++memory.scratch_frames;
        memory.cache.notify();
      };
      std::ranges::for_each(memory.cache.try_allocate_from_end(count - frames_.size()), keep);
      while (frames_.size() < count) keep(co_await attempt.view().allocate());
    });
    memory.cache.release_memory(frames_);
  }

 private:
  Runtime& runtime_;
  std::vector<Buffer> frames_;
};

}  // namespace

Scratch Job::scratch(uint64_t bytes) { return detail::take_scratch(*client_, bytes); }

Scratch detail::take_scratch(Client& client, uint64_t bytes) {
  if (bytes == 0) return nullptr;
  if (bytes > client.pinnable_bytes()) {
    throw CacheExhausted(
        fmt::format("{} bytes of scratch were wanted from a cache that can lend {}", bytes,
                    client.pinnable_bytes()));
  }
  // The memory is declared last, and so unmapped before the cache gets its frames back.
  struct Parts {
    LentFrames frames;
    std::shared_ptr<std::byte> memory;
  };
  const std::shared_ptr<Parts> parts(new Parts{LentFrames(client.runtime())});
  const uint64_t frames = (bytes + client.block_bytes() - 1) / client.block_bytes();
  // Taking frames waits as a write does. But a commit saves nothing of it, so the item stays clean.
  Phase::repeatable([&] { client.retry_between_phases([&] { parts->frames.take(frames); }); });
  parts->memory = map_memory(bytes);
  madvise(parts->memory.get(), bytes, MADV_HUGEPAGE);
  return {parts, parts->memory.get()};
}

}  // namespace epocharray
