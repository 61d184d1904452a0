// A checkpoint that tests and the fuzzer make without a job.
#pragma once

#include <numeric>

#include "base/files.h"
#include "checkpoint/format/data_file.h"
#include "checkpoint/format/manifest.h"
#include "checkpoint/format/names.h"
#include "storage/codec/encoded_block.h"

namespace epocharray {

/// The array "x" of uint64, in which each of the first `written` records holds its index.
struct SmallCheckpoint {
  static constexpr uint32_t kBlockBytes = 4096;
  static constexpr uint64_t kBlockRecords = kBlockBytes / sizeof(uint64_t);

  explicit SmallCheckpoint(uint64_t blocks) : written(blocks * kBlockRecords) {
    wire::Snapshot snapshot;
    wire::Array& array = *snapshot.mutable_catalogue()->add_arrays();
    array.set_id(1);
    array.set_name("x");
    array.set_size(written + 20'000);
    array.set_record_bytes(sizeof(uint64_t));
    array.set_type("<u8");
    manifest.set_sequence(1);
    manifest.set_block_bytes(kBlockBytes);
    manifest.mutable_commit()->set_epoch(5);
    manifest.set_metadata(snapshot.SerializeAsString());

    checkpoint::DataFileBuilder builder;
    std::vector<uint64_t> records(kBlockRecords);
    const std::span<std::byte> bytes = std::as_writable_bytes(std::span(records));
    for (uint64_t index = 0; index < blocks; ++index) {
      const BlockId block = block_at(ArrayId{1}, index);
      std::iota(records.begin(), records.end(), index * kBlockRecords);
      builder.add_block(block, bytes.first(compress(bytes.data(), bytes)), data);
      if (index + 1 < blocks && extent_of(next(block)) == extent_of(block)) continue;
      builder.end_extent(extent_of(block), data);
    }
    *manifest.add_files() = builder.finish({}, data);
  }

  void write(const std::filesystem::path& folder) const {
    write_file(folder / checkpoint::data_file_name({}), data, Durability::cached);
    write_file(folder / checkpoint::manifest_name(1), encode_manifest(manifest),
               Durability::cached);
  }

  uint64_t written;
  checkpoint::Manifest manifest;
  std::string data;
};

}  // namespace epocharray
