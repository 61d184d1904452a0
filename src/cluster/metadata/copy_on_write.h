#pragma once

#include <memory>

namespace epocharray {

/// A value whose copies share their memory until one of them is changed. All copies must be used
/// under one lock.
template <class T>
class CopyOnWrite {
 public:
  CopyOnWrite() = default;
  // There is no move, so that no object is ever without a value.
  CopyOnWrite(const CopyOnWrite&) = default;
  CopyOnWrite& operator=(const CopyOnWrite&) = default;

  const T& operator*() const { return *value_; }
  const T* operator->() const { return value_.get(); }

  /// Earlier references no longer show this object's value.
  T& to_change() {
    if (value_.use_count() > 1) value_ = std::make_shared<T>(*value_);
    return *value_;
  }

 private:
  std::shared_ptr<T> value_ = std::make_shared<T>();
};

}  // namespace epocharray
