#include "api/kept_reads.h"

#include <cstring>

#include "io/task.h"

namespace epocharray::detail {

bool KeptReads::run(Mode mode, const std::function<void()>& describe) {
  is_complete_ = true;
  mode_ = mode;
  const Finally stop([this] { mode_ = Mode::off; });
  describe();
  return is_complete_;
}

std::optional<std::string> KeptReads::keep(const std::function<void()>& describe) {
  std::unique_lock lock(mutex_);
  kept_.clear();
  lock.unlock();
  if (!run(Mode::keeping, describe)) return std::nullopt;
  lock.lock();
  return kept_;
}

bool KeptReads::serve(std::string_view kept, const std::function<void()>& describe) {
  std::unique_lock lock(mutex_);
  served_.clear();
  for (Header header{}; kept.size() >= sizeof header;) {
    std::memcpy(&header, kept.data(), sizeof header);
    const std::string_view bytes = kept.substr(sizeof header, header.bytes);
    std::vector<Line>& lines = served_[header.key];
    lines.resize(bytes.size() / sizeof(Line) + 1);
    std::memcpy(lines.data(), bytes.data(), bytes.size());
    kept.remove_prefix(sizeof header + bytes.size());
  }
  lock.unlock();
  return run(Mode::serving, describe);
}

bool KeptReads::wants_single_reads(size_t bytes) {
  if (mode_ == Mode::off) return false;
  if (is_serving() || (bytes <= kMostBytes && is_complete_)) return true;
  is_complete_ = false;
  return false;
}

void KeptReads::note_read(const ArrayState& array, Range range, std::span<const std::byte> bytes) {
  if (mode_ != Mode::keeping) return;
  const Header header{{raw(array.id), range.begin, range.end}, bytes.size()};
  const std::lock_guard lock(mutex_);
  if (kept_.size() + sizeof header + bytes.size() > kMostBytes) is_complete_ = false;
  if (!is_complete_) return;
  kept_.append(reinterpret_cast<const char*>(&header), sizeof header);
  kept_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

Checkout<const std::byte> KeptReads::read(const ArrayState& array, Range range) {
  const std::lock_guard lock(mutex_);
  const auto found = served_.find({raw(array.id), range.begin, range.end});
  const uint64_t bytes = range.size() * array.info.record_bytes;
  if (found == served_.end() || bytes > found->second.size() * sizeof(Line)) miss();
  ++pins_;
  return Checkout<const std::byte>(
      {reinterpret_cast<std::byte*>(found->second.data()), static_cast<uint32_t>(bytes), &pins_});
}

void KeptReads::miss() {
  is_complete_ = false;
  throw UsageError("a replay can give a loop's `describe` only the records that it read at first");
}

}  // namespace epocharray::detail
