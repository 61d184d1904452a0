// What the `describe` of a long loop has read from arrays, so that a replay can call it too.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "api/array_state.h"

namespace epocharray::detail {

/// A replay compares a loop's number of items with the saved one. Only `describe` knows that
/// number, and the records that it once read may have changed since. So the loop's first save keeps
/// them, if they are few, and the replay's reads are *served* from that. Of further reads it
/// keeps only checksums. Those are served from the store, if it still has the same bytes.
/// Thread-safe.
class KeptReads {
 public:
  /// The most records that are kept for one loop, with 32 bytes for each read.
  static constexpr size_t kMostBytes = 16 << 10;
  static constexpr size_t kMostChecksums = 1024;
  using ReadFromStore = std::function<Checkout<const std::byte>()>;

  /// Runs `describe`. Returns what it has read, or nothing if that was too much.
  std::optional<std::string> keep(const std::function<void()>& describe);
  /// Runs `describe` on what `keep` has returned. Returns false if it wanted anything else.
  bool serve(std::string_view kept, const std::function<void()>& describe);

  // ---- For the library's calls

  bool is_serving() const { return mode_ == Mode::serving; }
  /// For a call that reads many ranges, of so many bytes in all. If this returns true, the call
  /// must go through RawArray::read, which alone keeps and serves.
  bool wants_single_reads(size_t bytes);
  void note_read(const ArrayState& array, Range range, std::span<const std::byte> bytes);
  /// The checkout is valid until the next `serve`.
  Checkout<const std::byte> read(const ArrayState& array, Range range,
                                 const ReadFromStore& read_from_store);
  /// For what can't be served. Throws UsageError.
  [[noreturn]] void miss();

 private:
  enum class Mode { off, keeping, serving };
  struct Key {
    uint64_t array, begin, end;
    auto operator<=>(const Key&) const = default;
  };
  struct Header {
    Key key;
    uint64_t bytes;
  };
  /// Records may need as much alignment as the cache gives them.
  struct alignas(64) Line {
    std::byte bytes[64];
  };

  static Key key_of_checksum(Key key);
  /// Returns null unless at least so many bytes are kept under `key`.
  std::byte* find(Key key, uint64_t bytes);
  /// Returns whether all reads were kept, or served.
  bool run(Mode mode, const std::function<void()>& describe);

  std::atomic<Mode> mode_ = Mode::off;
  std::atomic<bool> is_complete_ = true;
  std::atomic<uint32_t> pins_ = 0;  // A checkout needs one, though nothing evicts these bytes.
  std::mutex mutex_;
  std::string kept_;       // A Header and the bytes of each read.
  std::string checksums_;  // In the same form.
  std::map<Key, std::vector<Line>> served_;
};

}  // namespace epocharray::detail
