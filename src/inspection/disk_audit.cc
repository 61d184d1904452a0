#include "inspection/disk_audit.h"

#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "base/run_list.h"
#include "rpc/wire/convert.h"
#include "storage/codec/encoded_block.h"

namespace epocharray {
namespace {

/// After a fault in the codec, one replica may keep a block uncompressed that the other compressed.
uint32_t comparable_checksum(const Store::Read& read, const Buffer& block) {
  const bool is_uncompressed =
      read.status == Store::Read::Status::data && read.encoded_bytes == block.size();
  return is_uncompressed ? checksum(compress(block.data(), block).span()) : read.checksum;
}

}  // namespace

// NOLINTNEXTLINE(*-use-anonymous-namespace): found by argument-dependent lookup.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiskAudit, worker, trouble, blocks_read, corrupt_blocks,
                                   missing_extents, digests)

DiskAudit audit_disk(const std::filesystem::path& data_folder, WorkerId worker,
                     const LastCommit& commit) {
  StoreInspector disk(data_folder, wire::last_commit(commit.ledger));
  DiskAudit audit{.worker = worker, .trouble = why_not_current(disk, commit.ledger)};
  const Buffer bytes = Buffer::of(std::string(commit.ledger.block_bytes(), '\0'));
  // One replica may store a block of zeros for which the other has no slot.
  const Buffer zeros = Buffer::of(std::string(bytes.size(), '\0'));
  const uint32_t checksum_of_zeros = checksum(compress(zeros.data(), zeros).span());
  RunWriter corrupt;
  RunWriter missing;
  commit.metadata.map().for_each([&](ExtentId extent, Placement placement) {
    if (!placement.includes(worker)) return;
    if (!audit.trouble.empty() || !disk.holds(extent)) return missing.add(raw(extent));
    uint64_t& digest = audit.digests[placement.packed()];
    for (uint32_t position = 0; position < kExtentBlocks; ++position) {
      const BlockId block = block_at(extent, position);
      if (!disk.place_of(block)) continue;
      const Store::Read read = disk.read(block, bytes.span());
      ++audit.blocks_read;
      if (read.status == Store::Read::Status::corrupt) corrupt.add(raw(block));
      const uint32_t sum = comparable_checksum(read, bytes);
      if (sum != checksum_of_zeros) digest += scramble(scramble(raw(block)) + sum);
    }
  });
  audit.corrupt_blocks = corrupt.finish();
  audit.missing_extents = missing.finish();
  return audit;
}

std::string encode(const DiskAudit& audit) {
  std::string bytes;
  nlohmann::json::to_cbor(audit, bytes);
  return bytes;
}

std::vector<DiskAudit> decode_audits(const std::string& joined) {
  // Between these two bytes, CBOR reads any number of values as one list.
  constexpr char kOpenList = '\x9f';
  constexpr char kCloseList = '\xff';
  return nlohmann::json::from_cbor(kOpenList + joined + kCloseList);
}

}  // namespace epocharray
