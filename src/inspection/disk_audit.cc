#include "inspection/disk_audit.h"

#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "base/run_list.h"
#include "cluster/collectives/changes.h"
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

/// A large job has millions of pairs of replicas, too many for every worker to see. So each owner
/// adds its digests to a sum of its own, from which its backups take theirs away. Where the sum is
/// zero, they agree.
void drop_digests_that_agree(DiskAudit& audit, int identities, const ReduceNow& reduce) {
  std::vector<uint64_t> sums(identities + 1);
  for (const auto& [packed, digest] : audit.digests) {
    const WorkerId owner = Placement::unpack(packed).owner;
    const uint64_t term = scramble(scramble(packed) + digest);
    sums.at(raw(owner)) += owner == audit.worker ? term : -term;
  }
  wire::Reduction mine;
  mine.set_name("the comparison of the copies");
  mine.mutable_integers()->Assign(sums.begin(), sums.end());
  const wire::Reduction all = reduce(std::move(mine));
  std::erase_if(audit.digests, [&](const auto& entry) {
    return all.integers(raw(Placement::unpack(entry.first).owner)) == 0;
  });
}

/// Every worker's bytes, by its id. They travel in as many rounds as the limit of one calls for.
std::map<uint64_t, std::string> gather_in_pieces(WorkerId self, std::string_view bytes, int workers,
                                                 const ReduceNow& reduce) {
  std::map<uint64_t, std::string> all;
  for (size_t senders = workers; senders > 0;) {
    const size_t piece_bytes = kMaxOutcomeBytes / 2 / senders;
    wire::Reduction mine;
    mine.set_name("the audits");
    mine.set_kind(wire::Reduction::GATHER);
    if (!bytes.empty()) {
      wire::Reduction::Part& piece = *mine.add_parts();
      piece.set_key(raw(self));
      piece.set_bytes(std::string(bytes.substr(0, piece_bytes)));
      bytes.remove_prefix(piece.bytes().size());
    }
    const wire::Reduction round = reduce(std::move(mine));
    senders = 0;
    for (const wire::Reduction::Part& piece : round.parts()) {
      all[piece.key()] += piece.bytes();
      senders += piece.bytes().size() == piece_bytes;
    }
  }
  return all;
}

}  // namespace

// NOLINTNEXTLINE(*-use-anonymous-namespace): found by argument-dependent lookup.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiskAudit, worker, trouble, blocks_read, corrupt_blocks,
                                   missing_extents, spare_extents, digests)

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
  RunWriter spare;
  const bool has_blocks = audit.trouble.empty() || has_same_blocks(disk, commit);
  commit.metadata.map().for_each([&](ExtentId extent, Placement placement) {
    const bool is_counted = placement.includes(worker) && audit.trouble.empty();
    if (has_blocks && !is_counted && disk.holds(extent)) spare.add(raw(extent));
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
  audit.spare_extents = spare.finish();
  return audit;
}

std::vector<DiskAudit> exchange_audits(DiskAudit own, int identities, int workers,
                                       const ReduceNow& reduce) {
  drop_digests_that_agree(own, identities, reduce);
  std::string encoded;
  nlohmann::json::to_cbor(own, encoded);
  std::vector<DiskAudit> audits;
  for (const auto& [worker, bytes] : gather_in_pieces(own.worker, encoded, workers, reduce)) {
    audits.push_back(nlohmann::json::from_cbor(bytes));
  }
  return audits;
}

}  // namespace epocharray
