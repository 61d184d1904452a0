#include "api/kept_reads.h"

#include <cstring>

#include "base/hash.h"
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
  checksums_.clear();
  lock.unlock();
  if (!run(Mode::keeping, describe)) return std::nullopt;
  lock.lock();
  return kept_ + checksums_;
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

/// No array has such an id.
KeptReads::Key KeptReads::key_of_checksum(Key key) { return {~key.array, key.begin, key.end}; }

void KeptReads::note_read(const ArrayState& array, Range range, std::span<const std::byte> bytes) {
  if (mode_ != Mode::keeping || !is_complete_) return;
  const auto append = [](std::string& to, Key key, std::span<const std::byte> value) {
    const Header header{key, value.size()};
    to.append(reinterpret_cast<const char*>(&header), sizeof header);
    to.append(reinterpret_cast<const char*>(value.data()), value.size());
  };
  const Key key{raw(array.id), range.begin, range.end};
  const std::lock_guard lock(mutex_);
  if (kept_.size() + sizeof(Header) + bytes.size() <= kMostBytes) {
    append(kept_, key, bytes);
  } else if (checksums_.size() < kMostChecksums * (sizeof(Header) + sizeof(uint32_t))) {
    const uint32_t sum = checksum(bytes);
    append(checksums_, key_of_checksum(key), std::as_bytes(std::span(&sum, 1)));
  } else {
    is_complete_ = false;
  }
}

std::byte* KeptReads::find(Key key, uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  const auto found = served_.find(key);
  if (found == served_.end() || bytes > found->second.size() * sizeof(Line)) return nullptr;
  return reinterpret_cast<std::byte*>(found->second.data());
}

Checkout<const std::byte> KeptReads::read(const ArrayState& array, Range range,
                                          const ReadFromStore& read_from_store) {
  const Key key{raw(array.id), range.begin, range.end};
  const uint64_t bytes = range.size() * array.info.record_bytes;
  if (std::byte* const kept = find(key, bytes)) {
    ++pins_;
    return Checkout<const std::byte>({kept, static_cast<uint32_t>(bytes), &pins_});
  }
  const std::byte* const kept_sum = find(key_of_checksum(key), sizeof(uint32_t));
  if (kept_sum == nullptr) miss();
  try {
    Checkout<const std::byte> stored = read_from_store();
    const uint32_t sum = checksum(stored.span());
    if (stored.size() == bytes && std::memcmp(&sum, kept_sum, sizeof sum) == 0) return stored;
  } catch (const Error&) {
    // The array may be gone. If this was an abort, the program's next phase meets it again.
  }
  miss();
}

void KeptReads::miss() {
  is_complete_ = false;
  throw UsageError("a replay can give a loop's `describe` only the records that it read at first");
}

}  // namespace epocharray::detail
