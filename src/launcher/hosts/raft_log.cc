#include "launcher/hosts/raft_log.h"

#include <boost/endian/conversion.hpp>
#include <cinttypes>
#include <fstream>

#include "base/files.h"
#include "base/hash.h"
#include "launcher/hosts/raft_log.pb.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;
using raft_log::Record;

/// Garbage gives an empty message.
template <class Message>
Message parse(const std::string& bytes) {
  Message message;
  return message.ParseFromString(bytes) ? message : Message();
}

template <class Message>
LogEnd end_in(const Record& record) {
  const auto message = parse<Message>(record.data());
  return {message.term(), message.index()};
}

/// A record follows seven bytes that give its length, and one that gives that of its padding.
/// Empty at the end of what was written.
std::string next_record(std::istream& file, uint64_t file_bytes) {
  std::array<unsigned char, 8> head{};
  file.read(reinterpret_cast<char*>(head.data()), head.size());
  const uint64_t length = boost::endian::load_little_u56(head.data());
  if (length > file_bytes) return "";
  std::string record(length, '\0');
  if (!file.read(record.data(), std::ssize(record))) return "";
  file.ignore(head.back() & 7);
  return record;
}

/// The records of one file of the log, up to the first that is torn.
class Records {
 public:
  explicit Records(const fs::path& path) : file_(path, std::ios::binary) {
    if (!file_) throw_errno("open", path);
    file_bytes_ = fs::file_size(path);
  }

  std::optional<Record> next() {
    auto record = parse<Record>(next_record(file_, file_bytes_));
    so_far_ = record.kind() == Record::CHECKSUM_SO_FAR
                  ? record.checksum()
                  : checksum(std::as_bytes(std::span(record.data())), so_far_);
    if (record.kind() == Record::NONE || so_far_ != record.checksum()) return std::nullopt;
    return record;
  }

 private:
  std::ifstream file_;
  uint64_t file_bytes_ = 0;
  uint32_t so_far_ = 0;
};

struct FileEnd {
  LogEnd end;
  bool has_entry = false;
};

FileEnd read_file_end(const fs::path& path) {
  Records records(path);
  LogEnd entry, snapshot, committed_snapshot;
  while (const std::optional<Record> record = records.next()) {
    const Record::Kind kind = record->kind();
    // An entry replaces those from its index on. A snapshot counts once it is committed.
    if (kind == Record::ENTRY) entry = end_in<raft_log::Entry>(*record);
    if (kind == Record::SNAPSHOT) snapshot = end_in<raft_log::Snapshot>(*record);
    if (kind == Record::STATE && parse<raft_log::State>(record->data()).commit() >= snapshot.index)
      committed_snapshot = snapshot;
  }
  return {std::max(entry, committed_snapshot), entry.index != 0};
}

/// Follows the log from a snapshot on, as etcd does when it starts.
class Replay {
 public:
  explicit Replay(LogEnd snapshot) : start_(snapshot) {}

  /// False if something is missing before this record.
  bool take(const Record& record) {
    const std::optional<uint32_t> before = std::exchange(checksum_, record.checksum());
    switch (record.kind()) {
      case Record::CHECKSUM_SO_FAR:
        return !before || before == checksum_;
      case Record::ENTRY:
        return take_entry(end_in<raft_log::Entry>(record));
      case Record::SNAPSHOT:
        return take_snapshot(end_in<raft_log::Snapshot>(record));
      case Record::STATE:
        commit_ = parse<raft_log::State>(record.data()).commit();
        return true;
      default:
        return true;
    }
  }
  bool knows_its_start() const { return has_met_start_ && commit_ >= start_.index; }

 private:
  uint64_t last_index() const { return start_.index + terms_.size(); }
  bool take_entry(LogEnd entry) {
    if (entry.index <= start_.index) return true;
    if (entry.index > last_index() + 1) return false;
    terms_.resize(entry.index - start_.index);
    terms_.back() = entry.term;
    return true;
  }
  /// One that the leader has sent stands for entries that this log never had.
  bool take_snapshot(LogEnd snapshot) {
    has_met_start_ |= snapshot == start_;
    return snapshot.index <= start_.index ||
           (snapshot.index <= last_index() &&
            terms_[snapshot.index - start_.index - 1] == snapshot.term);
  }

  const LogEnd start_;
  bool has_met_start_ = false;
  uint64_t commit_ = 0;
  std::optional<uint32_t> checksum_;
  /// Of the entries after the start.
  std::vector<uint64_t> terms_;
};

}  // namespace

std::vector<fs::path> numbered_files(const fs::path& folder, std::string_view extension) {
  std::vector<fs::path> files;
  for (const fs::directory_entry& file : fs::directory_iterator(folder)) {
    if (file.path().extension() == extension) files.push_back(file.path());
  }
  std::ranges::sort(files);
  return files;
}

LogEnd place_in_name(const fs::path& file) {
  LogEnd place;
  sscanf(file.filename().c_str(), "%" SCNx64 "-%" SCNx64, &place.term, &place.index);
  return place;
}

bool can_replay_from(const fs::path& folder, LogEnd snapshot) {
  const std::vector<fs::path> files = numbered_files(folder, ".wal");
  const auto after = std::ranges::find_if(
      files, [&](const fs::path& file) { return place_in_name(file).index > snapshot.index; });
  if (after == files.begin()) return false;
  Replay replay(snapshot);
  for (const fs::path& path : std::span(after - 1, files.end())) {
    Records records(path);
    while (const std::optional<Record> record = records.next()) {
      if (!replay.take(*record)) return false;
    }
  }
  return replay.knows_its_start();
}

LogEnd read_log_end(const fs::path& folder) {
  std::vector<fs::path> newest_first = numbered_files(folder, ".wal");
  std::ranges::reverse(newest_first);
  LogEnd end;
  for (const fs::path& path : newest_first) {
    const FileEnd found = read_file_end(path);
    end = std::max(end, found.end);
    if (found.has_entry) break;
  }
  return end;
}

}  // namespace epocharray
