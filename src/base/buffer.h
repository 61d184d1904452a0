#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/check.h"

namespace epocharray {

/// A view of bytes that shares their ownership. A disk or socket operation keeps a copy of its
/// Buffer until it ends, so abandoning the operation never frees memory that is still in use. Copy
/// and destroy a Buffer on the loop only, because the last copy may return the memory to a pool.
class Buffer {
 public:
  Buffer() = default;
  Buffer(std::shared_ptr<std::byte> data, size_t size)
      : data_(std::move(data)), size_(size), capacity_(size) {}

  /// Takes over a string's memory, which is not aligned for direct I/O.
  static Buffer of(std::string bytes) {
    auto owner = std::make_shared<std::string>(std::move(bytes));
    return {{owner, reinterpret_cast<std::byte*>(owner->data())}, owner->size()};
  }

  explicit operator bool() const { return data_ != nullptr; }
  std::byte* data() const { return data_.get(); }
  size_t size() const { return size_; }
  std::span<std::byte> span() const { return {data(), size_}; }
  std::string_view view() const { return {reinterpret_cast<const char*>(data()), size_}; }

  Buffer first(size_t size) const {
    EA_CHECK(size <= size_);
    return resized(size);
  }
  /// Unlike `first`, this may also grow the view again, up to the size that it was made with.
  Buffer resized(size_t size) const {
    EA_CHECK(size <= capacity_);
    Buffer other = *this;
    other.size_ = size;
    return other;
  }
  /// All but the first `size` bytes.
  Buffer after(size_t size) const {
    EA_CHECK(size <= size_);
    return {{data_, data() + size}, size_ - size};
  }

 private:
  std::shared_ptr<std::byte> data_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace epocharray
