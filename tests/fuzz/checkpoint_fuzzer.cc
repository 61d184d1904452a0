// A checkpoint whose checksums all hold, but in which any record may be wrong. It is listed,
// verified and read as the commands do it, or refused with an Error.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/hash.h"
#include "epocharray/errors.hpp"
#include "inspection/checkpoint_audit.h"
#include "inspection/listing.h"
#include "inspection/read_records.h"
#include "unit/inspection/small_checkpoint.h"
#include "unit/temporary_folder.h"

namespace epocharray {
namespace {

/// Changes one byte, and appends others.
std::string garble(std::string bytes, FuzzedDataProvider& input) {
  if (!input.ConsumeBool()) return bytes;
  if (!bytes.empty()) {
    bytes[input.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1)] ^=
        input.ConsumeIntegral<char>();
  }
  return bytes + input.ConsumeRandomLengthString();
}

uint32_t checksum_of(std::string_view bytes) { return checksum(std::as_bytes(std::span(bytes))); }

std::string compressed_block() {
  std::string block(SmallCheckpoint::kBlockBytes, 'x');
  const auto bytes = std::as_writable_bytes(std::span(block));
  return block.substr(0, compress(bytes.data(), bytes));
}

SmallCheckpoint garbled_checkpoint(FuzzedDataProvider& input) {
  static const SmallCheckpoint sound(1);
  static const std::string sound_block = compressed_block();
  SmallCheckpoint made = sound;
  const std::string block = garble(sound_block, input);

  checkpoint::BlockTable table;
  table.set_stored(1);
  table.add_encoded_bytes(static_cast<uint32_t>(block.size()));
  table.add_checksums(checksum_of(block));
  const std::string table_bytes = garble(table.SerializeAsString(), input);

  checkpoint::Index index;
  index.add_extents(raw(extent_of(block_at(ArrayId{1}, 0))));
  index.add_table_offsets(block.size());
  index.add_table_bytes(static_cast<uint32_t>(table_bytes.size()));
  index.add_table_checksums(checksum_of(table_bytes));
  const std::string index_bytes = garble(index.SerializeAsString(), input);

  made.data = block + table_bytes + index_bytes;
  checkpoint::DataFile& file = *made.manifest.mutable_files(0);
  file.set_bytes(made.data.size());
  file.set_index_bytes(static_cast<uint32_t>(index_bytes.size()));
  file.set_index_checksum(checksum_of(index_bytes));
  file.set_extents(garble(file.extents(), input));
  made.manifest.set_metadata(garble(made.manifest.metadata(), input));
  made.manifest.ParseFromString(garble(made.manifest.SerializeAsString(), input));
  return made;
}

void read(const std::string& folder) {
  const CheckpointReader reader({folder, std::nullopt});
  format_listing(list_checkpoint(reader));
  const bool is_sound = audit_checkpoint(reader)["ok"];
  try {
    for (const auto& [id, array] : reader.metadata().catalogue().arrays()) {
      if (array.size() == 0) continue;
      const std::array<Range, 3> ranges{{{0, 1}, {array.size() - 1, array.size()}, {0, 1}}};
      std::vector<std::byte> records(ranges.size() * array.record_bytes());
      read_records(reader, array, ranges, records);
    }
  } catch (const DataUnavailable&) {
    EA_CHECK(!is_sound);
  }
}

}  // namespace
}  // namespace epocharray

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) try {
  static const epocharray::TemporaryFolder folder;
  const google::protobuf::LogSilencer silence;
  FuzzedDataProvider input(data, size);
  epocharray::garbled_checkpoint(input).write(folder.path());
  epocharray::read(folder.path());
  return 0;
} catch (const epocharray::Error&) {
  return 0;
}
