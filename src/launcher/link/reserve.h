#pragma once

#include <filesystem>

namespace epocharray {

/// Empty files that hold some inodes for the ledger. They are drawn on as a Reserve is.
class SpareInodes {
 public:
  explicit SpareInodes(const std::filesystem::path& folder);

  void adjust();
  bool is_short() const;

 private:
  std::filesystem::path file(int index) const;
  int count() const;
  void draw_if_short();

  std::filesystem::path folder_;
  bool has_drawn_ = false;
};

/// A file that holds some disk space for the ledger. Workers leave the ledger room, but other
/// programs may not. Nothing here throws: without a reserve, a job fails only if the disk is full.
///
/// A launcher gives up half of the file, and only once. Whoever has filled the disk may still be
/// writing and take that too, and the next command must find something left.
class Reserve {
 public:
  /// Makes no file yet, but draws on one if the disk is full.
  explicit Reserve(const std::filesystem::path& folder);

  /// Call it often. Draws on the file if the disk is full, and fills it up if there is room.
  void adjust();
  bool is_disk_full() const;

 private:
  bool lacks_space() const;
  void draw_if_full();

  std::filesystem::path file_;
  SpareInodes inodes_;
  bool has_drawn_ = false;
};

}  // namespace epocharray
