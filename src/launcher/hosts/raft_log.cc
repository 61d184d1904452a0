#include "launcher/hosts/raft_log.h"

#include <boost/endian/conversion.hpp>
#include <fstream>
#include <set>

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

struct FileEnd {
  LogEnd end;
  bool has_entry = false;
};

FileEnd read_file_end(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw_errno("open", path);
  const uint64_t file_bytes = fs::file_size(path);
  LogEnd entry, snapshot, committed_snapshot;
  for (uint32_t so_far = 0;;) {
    const auto record = parse<Record>(next_record(file, file_bytes));
    const Record::Kind kind = record.kind();
    so_far = kind == Record::CHECKSUM_SO_FAR
                 ? record.checksum()
                 : checksum(std::as_bytes(std::span(record.data())), so_far);
    if (kind == Record::NONE || so_far != record.checksum()) break;
    // An entry replaces those from its index on. A snapshot counts once it is committed.
    if (kind == Record::ENTRY) entry = end_in<raft_log::Entry>(record);
    if (kind == Record::SNAPSHOT) snapshot = end_in<raft_log::Snapshot>(record);
    if (kind == Record::STATE && parse<raft_log::State>(record.data()).commit() >= snapshot.index)
      committed_snapshot = snapshot;
  }
  return {std::max(entry, committed_snapshot), entry.index != 0};
}

}  // namespace

LogEnd read_log_end(const fs::path& folder) {
  std::set<fs::path, std::greater<>> newest_first;
  for (const fs::directory_entry& file : fs::directory_iterator(folder)) {
    if (file.path().extension() == ".wal") newest_first.insert(file.path());
  }
  LogEnd end;
  for (const fs::path& path : newest_first) {
    const FileEnd found = read_file_end(path);
    end = std::max(end, found.end);
    if (found.has_entry) break;
  }
  return end;
}

}  // namespace epocharray
