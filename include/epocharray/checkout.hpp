// Checkouts: records held in the cache's memory, and released by scope.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>
#include <utility>

#include "epocharray/detail.hpp"

namespace epocharray {

/// The records [begin, end) of an array.
struct Range {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  std::uint64_t size() const { return end - begin; }
  bool empty() const { return begin == end; }
  friend bool operator==(const Range&, const Range&) = default;
};

/// Gives the program some records of one block, in place. They are read-only if T is const. The
/// memory stays valid until the checkout is released, even across an abort. But a write belongs to
/// the attempt in which it was opened, and is rolled back with that attempt. A checkout may be
/// moved to another thread, and must not outlive its Job.
///
/// A checkout sees the last commit, plus every write that this worker released before the checkout
/// began. A write is private until it is released, so until then a read checkout of the same
/// records shows the old bytes. If that read checkout is still held when the write is released, its
/// memory changes to the new bytes. A thread must therefore not release a write of bytes that
/// another thread of the same worker is using.
template <class T>
class Checkout {
 public:
  Checkout() = default;
  explicit Checkout(const detail::Hold& hold) : hold_(hold) {}
  Checkout(Checkout&& other) noexcept : hold_(std::exchange(other.hold_, {})) {}
  Checkout& operator=(Checkout&& other) noexcept {
    if (this != &other) {
      release();
      hold_ = std::exchange(other.hold_, {});
    }
    return *this;
  }
  /// Releases the checkout. But a write that is destroyed because of an exception may be
  /// unfinished, so it is cancelled instead. To keep a finished write through an exception that the
  /// program catches, call `release` first.
  ~Checkout() { end_as(detail::WriteEnd::release_unless_unwinding); }

  /// Ends the checkout early. For a write, this is when the bytes count as written.
  void release() noexcept { end_as(detail::WriteEnd::release); }
  /// Ends the checkout, and writes nothing: the records stay as this worker saw them before. They
  /// also stay claimed, so no other worker can write them in this epoch.
  void cancel() noexcept { end_as(detail::WriteEnd::cancel); }

  T* data() const { return reinterpret_cast<T*>(hold_.data); }
  std::size_t size() const { return hold_.bytes / sizeof(T); }
  bool empty() const { return hold_.bytes == 0; }
  T* begin() const { return data(); }
  T* end() const { return data() + size(); }
  T& operator[](std::size_t index) const { return data()[index]; }
  std::span<T> span() const { return {data(), size()}; }

  /// The same checkout, seen as records of another type.
  template <class U>
  Checkout<U> as() && {
    static_assert(std::is_const_v<U> || !std::is_const_v<T>, "a read can't become a write");
    return Checkout<U>(std::exchange(hold_, {}));
  }

 private:
  void end_as(detail::WriteEnd how) noexcept {
    if (hold_.pin != nullptr) {
      detail::unpin(hold_.pin);
    } else if (hold_.write != nullptr) {
      detail::end_write(hold_.write, how);
    }
    hold_ = {};
  }

  detail::Hold hold_;
};

}  // namespace epocharray
