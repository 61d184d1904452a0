// A user's input or output file. The store's own files are read elsewhere, through src/io.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace epocharray::dataflow {

/// An open file, for reads and writes at given offsets from any thread. Every failure is a
/// UsageError that names it.
class File {
 public:
  /// `flags` as for open(2).
  File(std::string path, int flags, unsigned mode = 0666);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  const std::string& path() const { return path_; }
  struct stat status() const;
  std::uint64_t size() const { return status().st_size; }
  void resize(std::uint64_t bytes) const;
  void read(std::uint64_t offset, std::span<std::byte> into) const;
  void write(std::uint64_t offset, std::span<const std::byte> from) const;
  /// For direct I/O. False if the file system refuses the alignment, or takes only a part.
  bool try_write(std::uint64_t offset, std::span<const std::byte> from) const;
  /// Call it before writing to a page that another host may write too. Linux's NFS client pads a
  /// write with what it believes the rest of its page to hold, and so would undo the other's. On
  /// NFS, writes therefore bypass the page cache from now on, which needs no alignment there.
  void share_among_hosts() const;
  /// Gives the file all of its blocks now, where the file system can. Throws if the disk is too
  /// small.
  void allocate() const;
  void sync() const;
  /// So that a read does not get what this host saw before other hosts wrote there.
  void forget_cached(std::uint64_t offset, std::uint64_t bytes) const;
  /// Call it after writing. A network file system may report a failed write only now, and only to
  /// the descriptor that wrote.
  void close();
  int descriptor() const { return descriptor_; }

 private:
  void check(bool succeeded) const;

  std::string path_;
  int descriptor_;
};

/// The groups of two or more files that have the same bytes, each in the order of `paths`. A file
/// is read only as far as it agrees with another of its size.
std::vector<std::vector<std::string>> equal_files(const std::vector<std::string>& paths);

}  // namespace epocharray::dataflow
