#include "checkpoint/format/data_file.h"

#include <fmt/format.h>

#include <bit>
#include <numeric>

#include "base/hash.h"
#include "base/run_list.h"
#include "checkpoint/format/names.h"
#include "epocharray/errors.hpp"

namespace epocharray::checkpoint {
namespace {

constexpr size_t kVerifyBytes = 2 << 20;

uint32_t checksum_of(const std::string& bytes) { return checksum(std::as_bytes(std::span(bytes))); }

}  // namespace

void DataFileBuilder::add_block(BlockId block, std::span<const std::byte> encoded,
                                std::string& out) {
  EA_CHECK(!encoded.empty());
  EA_CHECK(table_.stored() == 0 || (extent_of(block) == extent_of(last_) && block > last_));
  last_ = block;
  table_.set_stored(table_.stored() | mask_of(block));
  table_.add_encoded_bytes(static_cast<uint32_t>(encoded.size()));
  table_.add_checksums(checksum(encoded));
  out.append(reinterpret_cast<const char*>(encoded.data()), encoded.size());
  bytes_ += encoded.size();
}

void DataFileBuilder::end_extent(ExtentId extent, std::string& out) {
  EA_CHECK(table_.stored() == 0 || extent_of(last_) == extent);
  const std::string table = table_.SerializeAsString();
  entries_.push_back({extent, bytes_, static_cast<uint32_t>(table.size()), checksum_of(table)});
  out += table;
  bytes_ += table.size();
  table_.Clear();
}

DataFile DataFileBuilder::finish(const FileName& name, std::string& out) {
  EA_CHECK(table_.stored() == 0);
  std::ranges::sort(entries_, {}, &Entry::extent);
  Index index;
  RunWriter extents;
  for (const Entry& entry : entries_) {
    extents.add(raw(entry.extent));
    index.add_extents(raw(entry.extent));
    index.add_table_offsets(entry.table_offset);
    index.add_table_bytes(entry.table_bytes);
    index.add_table_checksums(entry.table_checksum);
  }
  const std::string encoded = index.SerializeAsString();
  out += encoded;
  DataFile file;
  *file.mutable_name() = name;
  file.set_bytes(bytes_ + encoded.size());
  file.set_index_bytes(static_cast<uint32_t>(encoded.size()));
  file.set_index_checksum(checksum_of(encoded));
  file.set_extent_count(entries_.size());
  file.set_extents(extents.finish());
  return file;
}

Task<DataFileReader> DataFileReader::open(SharedFolder& folder, const DataFile& file,
                                          uint32_t block_bytes, Caching caching) {
  EA_CHECK(file.index_bytes() <= file.bytes());
  const std::string name = data_file_name(file.name());
  DataFileReader reader;
  reader.path_ = folder.path() + "/" + name;
  reader.block_bytes_ = block_bytes;
  try {
    reader.file_ = co_await folder.open(name, caching);
  } catch (const std::system_error& error) {
    throw DataUnavailable(error.what());
  }
  if (!reader.file_) {
    throw DataUnavailable(
        fmt::format("{} is missing: its checkpoint was pruned or removed, or copied only in part",
                    reader.path_));
  }
  if (reader.file_->bytes() != file.bytes()) {
    reader.throw_damaged(
        fmt::format("it has {} bytes, and should have {}", reader.file_->bytes(), file.bytes()));
  }
  const BlockPlace place{file.bytes() - file.index_bytes(), file.index_bytes(),
                         file.index_checksum()};
  Index& index = reader.index_;
  co_await reader.read_record(place, index);
  const int count = index.extents_size();
  if (index.table_offsets_size() != count || index.table_bytes_size() != count ||
      index.table_checksums_size() != count || !std::ranges::is_sorted(index.extents())) {
    reader.throw_damaged("its index is malformed");
  }
  co_return reader;
}

Task<ExtentPlaces> DataFileReader::locate(ExtentId extent) const {
  const auto found = std::ranges::lower_bound(index_.extents(), raw(extent));
  if (found == index_.extents().end() || *found != raw(extent)) throw_damaged("it lacks an extent");
  const auto entry = static_cast<int>(found - index_.extents().begin());
  const BlockPlace place{index_.table_offsets(entry), index_.table_bytes(entry),
                         index_.table_checksums(entry)};
  BlockTable table;
  co_await read_record(place, table);

  const auto& sizes = table.encoded_bytes();
  const uint64_t total = std::accumulate(sizes.begin(), sizes.end(), uint64_t{0});
  const auto is_block = [&](uint32_t bytes) { return bytes > 0 && bytes <= block_bytes_; };
  if (sizes.size() != std::popcount(table.stored()) || table.checksums_size() != sizes.size() ||
      total > place.offset || !std::ranges::all_of(sizes, is_block)) {
    throw_damaged("a table of blocks is malformed");
  }
  ExtentPlaces places;
  uint64_t offset = place.offset - total;
  for (int position = 0, stored = 0; position < std::ssize(places); ++position) {
    places[position].offset = offset;
    if ((table.stored() >> position & 1) == 0) continue;
    places[position] = {offset, sizes[stored], table.checksums(stored)};
    offset += sizes[stored++];
  }
  co_return places;
}

Task<> DataFileReader::read(std::span<const BlockPlace> blocks, Buffer into) const {
  EA_CHECK(!blocks.empty());
  const uint64_t begin = blocks.front().offset;
  const Buffer bytes = into.first(blocks.back().offset + blocks.back().encoded_bytes - begin);
  co_await read_exactly(begin, bytes);
  for (const BlockPlace& block : blocks) {
    const auto encoded = bytes.span().subspan(block.offset - begin, block.encoded_bytes);
    if (checksum(encoded) == block.checksum) continue;
    throw_damaged(fmt::format("bytes [{}, {}) fail their checksum", block.offset,
                              block.offset + block.encoded_bytes));
  }
}

Task<> DataFileReader::verify(ExtentId extent) const {
  const ExtentPlaces places = co_await locate(extent);
  const size_t step = std::clamp<size_t>(kVerifyBytes / block_bytes_, 1, kExtentBlocks);
  const Buffer bytes = Buffer::of(std::string(step * block_bytes_, '\0'));
  for (size_t first = 0; first < kExtentBlocks; first += step) {
    co_await read(std::span(places).subspan(first, step), bytes);
  }
}

void DataFileReader::throw_damaged(std::string_view why) const {
  throw DataUnavailable(fmt::format("{} is damaged: {}", path_, why));
}

Task<> DataFileReader::read_exactly(uint64_t offset, Buffer into) const {
  size_t bytes = 0;
  try {
    bytes = co_await file_->read(offset, into);
  } catch (const std::system_error& error) {
    throw DataUnavailable(error.what());
  }
  if (bytes < into.size()) throw_damaged("it was cut short");
}

Task<> DataFileReader::read_record(BlockPlace place, google::protobuf::MessageLite& record) const {
  if (place.offset > file_->bytes() || place.encoded_bytes > file_->bytes() - place.offset) {
    throw_damaged("its index points beyond its end");
  }
  const Buffer bytes = Buffer::of(std::string(place.encoded_bytes, '\0'));
  const std::span<const BlockPlace> one(&place, 1);
  co_await read(one, bytes);
  if (bytes.size() > INT_MAX ||
      !record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw_damaged("a record is malformed");
  }
}

}  // namespace epocharray::checkpoint
