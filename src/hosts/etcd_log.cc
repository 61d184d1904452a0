#include "hosts/etcd_log.h"

#include <fstream>
#include <map>

#include "base/files.h"
#include "base/hash.h"
#include "hosts/etcd_log.pb.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// A record follows a word that has its length, and in the top byte how much padding comes after
/// it.
constexpr int kLengthBits = 56;
constexpr uint64_t kPaddingMask = 7;
/// Far more than etcd accepts in a request.
constexpr uint64_t kMaxRecordBytes = 16 << 20;

/// By their numbers, with which their names begin.
std::map<uint64_t, fs::path> segments_in(const fs::path& folder) {
  std::map<uint64_t, fs::path> segments;
  std::error_code ignored;  // The folder may be missing, or its disk may have failed.
  for (fs::directory_iterator it(folder, ignored); it != fs::end(it); it.increment(ignored)) {
    const fs::path& path = it->path();
    if (path.extension() == ".wal") segments[strtoull(path.stem().c_str(), nullptr, 16)] = path;
  }
  return segments;
}

}  // namespace

LogEnd EtcdLog::find_end() {
  for (const auto& [number, path] : segments_in(folder_)) {
    if (number < end_.written.first) continue;
    if (number > end_.written.first) end_.written = {number, 0};
    read_segment(path);
  }
  return end_;
}

void EtcdLog::read_segment(const fs::path& path) {
  uint64_t& offset = end_.written.second;
  std::ifstream file(path, std::ios::binary);
  file.seekg(std::streamoff(offset));
  std::string bytes;
  for (uint64_t word = 0; file.read(reinterpret_cast<char*>(&word), sizeof word);) {
    const uint64_t length = word & ((uint64_t{1} << kLengthBits) - 1);
    if (length > kMaxRecordBytes) return;
    bytes.resize(length + (word >> kLengthBits & kPaddingMask));
    if (!file.read(bytes.data(), std::ssize(bytes)) || !take_record({bytes.data(), length})) return;
    offset += sizeof word + bytes.size();
  }
}

bool EtcdLog::take_record(std::string_view bytes) {
  using etcd_log::Record;
  Record record;
  if (!record.ParsePartialFromArray(bytes.data(), int(bytes.size())) || !record.IsInitialized()) {
    return false;
  }
  if (record.type() != Record::FIRST_OF_SEGMENT &&
      record.crc() != checksum(std::as_bytes(std::span(record.data())), crc_)) {
    return false;
  }
  crc_ = record.crc();
  const auto reach = [&](auto position) {
    if (!position.ParseFromString(record.data())) return;
    end_.entry = std::max(end_.entry, {position.term(), position.index()});
  };
  if (record.type() == Record::ENTRY) reach(etcd_log::Entry());
  if (record.type() == Record::SNAPSHOT) reach(etcd_log::Snapshot());
  return true;
}

}  // namespace epocharray
