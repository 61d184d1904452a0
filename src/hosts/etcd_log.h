// Reads how far a member of etcd has got from its files. etcd itself tells that only once it runs,
// and by then it votes.
#pragma once

#include <filesystem>
#include <utility>

namespace epocharray {

struct LogEnd {
  /// The term and the index of the last entry, which is how raft ranks logs.
  std::pair<uint64_t, uint64_t> entry;
  /// The file's number and the offset in it. It grows with every record, so with votes too.
  std::pair<uint64_t, uint64_t> written;
};

/// Follows a log, which etcd may be writing meanwhile. It blocks.
class EtcdLog {
 public:
  /// `folder` has the log's files.
  explicit EtcdLog(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Reads what is new, up to the first record that is not whole. Zeros if there is no log.
  LogEnd find_end();

 private:
  void read_segment(const std::filesystem::path& path);
  bool take_record(std::string_view bytes);

  std::filesystem::path folder_;
  LogEnd end_;
  uint32_t crc_ = 0;
};

}  // namespace epocharray
