// Reading a checkpoint or a stopped store in the caller's own process, without a job.
#pragma once

#include <optional>

#include "epocharray/array.hpp"

namespace epocharray {

class SavedCommit;

// A worker's part of a store is a class of the same name, inside the library.
inline namespace reading {

/// An array of a Store, whose record type is known only at run time. It is a cheap handle that
/// keeps the store open. Any number of threads may read through it at once.
///
/// The calls are those of RawArray. They verify what they read, and throw DataUnavailable if it is
/// damaged, or has been pruned or overwritten since. `into` then holds nothing of use.
class RawSavedArray {
 public:
  const ArrayInfo& info() const { return info_; }
  const std::string& name() const { return info_.name; }
  std::uint64_t size() const { return info_.size; }
  std::uint64_t records_per_block() const;
  std::uint64_t records_per_extent() const;

  void get(std::uint64_t first, std::span<std::byte> into) const;
  void gather(std::span<const std::uint64_t> indices, std::span<std::byte> into) const;
  void get_scattered(std::span<const Range> ranges, std::span<std::byte> into) const;

 private:
  friend class Store;
  RawSavedArray() = default;

  std::shared_ptr<const SavedCommit> commit_;
  std::uint32_t id_ = 0;
  ArrayInfo info_;
};

/// A RawSavedArray whose records are of T.
template <class T>
class SavedArray : public RawSavedArray {
  static_assert(std::is_trivially_copyable_v<T>, "records are copied as bytes");

 public:
  void get(std::uint64_t first, std::span<T> into) const {
    RawSavedArray::get(first, std::as_writable_bytes(into));
  }
  void gather(std::span<const std::uint64_t> indices, std::span<T> into) const {
    RawSavedArray::gather(indices, std::as_writable_bytes(into));
  }
  void get_scattered(std::span<const Range> ranges, std::span<T> into) const {
    RawSavedArray::get_scattered(ranges, std::as_writable_bytes(into));
  }
  T get(std::uint64_t index) const {
    T record{};
    get(index, {&record, 1});
    return record;
  }

 private:
  friend class Store;
  explicit SavedArray(RawSavedArray raw) : RawSavedArray(std::move(raw)) {}
};

/// One commit, for reading only:
///
///     const auto stars = ea::Store::open("checkpoints").array<Star>("stars");
///     std::vector<Star> some(1000);
///     stars.get(0, some);
///
/// It needs no write access, changes nothing, and keeps no job from starting. It is thread-safe,
/// and may be copied.
class Store {
 public:
  /// `folder` has checkpoints, or is the --dir of a stopped store on one host. Without an epoch,
  /// which may also be written as "FOLDER@EPOCH", this opens the last commit there. Throws
  /// UsageError if there is none or a job is using the store, and DataUnavailable if it is damaged.
  static Store open(const std::string& folder, std::optional<std::uint64_t> epoch = std::nullopt);

  std::uint64_t epoch() const;
  /// Names the commit. Epochs repeat in other stores and after a restore, but this does not.
  std::string commit_name() const;

  /// `type` is checked unless it is empty, and `record_bytes` unless it is 0.
  RawSavedArray array(std::string_view name, std::string_view type = {},
                      std::uint32_t record_bytes = 0) const;
  template <class T>
  SavedArray<T> array(std::string_view name) const {
    return SavedArray<T>(array(name, record_type<T>(), sizeof(T)));
  }

  /// These mean what they do in Job.
  bool exists(std::string_view name) const;
  std::vector<ArrayInfo> arrays() const;
  std::optional<std::string> attribute(std::string_view name) const;
  std::vector<std::string> attribute_names() const;

 private:
  explicit Store(std::shared_ptr<const SavedCommit> commit) : commit_(std::move(commit)) {}

  std::shared_ptr<const SavedCommit> commit_;
};

}  // namespace reading
}  // namespace epocharray
