#include "sim/job/checkpoint_audit.h"

#include "base/run_list.h"
#include "checkpoint/format/data_file.h"
#include "checkpoint/format/series.h"
#include "platform/disk/posix_folder.h"
#include "storage/codec/encoded_block.h"

namespace epocharray::sim {
namespace {

using checkpoint::Manifest;
using Blocks = std::map<BlockId, std::string>;

Blocks blocks_of(SharedFolder& folder, const Manifest& manifest) {
  Blocks blocks;
  const Buffer bytes = Buffer::of(std::string(zero_block()));
  for (const checkpoint::DataFile& file : manifest.files()) {
    const auto reader = run_now(checkpoint::DataFileReader::open(folder, file, kBlockBytes));
    for_each_in(file.extents(), [&](uint64_t extent, uint32_t) {
      const checkpoint::ExtentPlaces places = run_now(reader.locate(ExtentId{extent}));
      for (uint32_t position = 0; position < kExtentBlocks; ++position) {
        if (places[position].encoded_bytes == 0) continue;
        run_now(reader.read({&places[position], 1}, bytes));
        if (!expand(bytes.span(), places[position].encoded_bytes))
          reader.throw_damaged("a block is malformed");
        if (bytes.view() != zero_block())
          blocks[block_at(ExtentId{extent}, position)] = bytes.view();
      }
    });
  }
  return blocks;
}

void audit(Cluster& cluster, std::set<uint64_t>& compared) try {
  SimFolder durable = cluster.checkpoints.durable_part();
  const auto folder = durable.look();
  for (const uint64_t sequence : run_now(checkpoint::list_sequences(*folder))) {
    const Manifest manifest = run_now(checkpoint::read_manifest(*folder, sequence)).value();
    for (const checkpoint::DataFile& file : manifest.files()) {
      run_now(checkpoint::DataFileReader::open(*folder, file, kBlockBytes));
    }
    // The oracle learns of another store's commits by the restore, which follows the first head.
    const wire::LedgerRecord& ledger = cluster.oracle.ledger();
    if (manifest.store() != ledger.store() && ledger.commit_epoch() == 0) continue;
    if (!compared.insert(sequence).second) continue;
    Blocks expected;
    for (const auto& [block, bytes] :
         cluster.oracle.commit_at(Epoch{manifest.commit().epoch()}).blocks) {
      expected[block] = *bytes;
    }
    if (blocks_of(*folder, manifest) != expected) throw std::runtime_error("it has wrong bytes");
    for (const checkpoint::DataFile& file : manifest.files()) {
      ++cluster.report.counts[file.name().sequence() < sequence ? "shared_files" : "own_files"];
    }
  }
} catch (const std::exception& error) {
  cluster.report.fail(std::string("checkpoint: ") + error.what());
}

}  // namespace

void audit_checkpoints(Cluster& cluster) {
  cluster.checkpoints.on_change = [&cluster, compared = std::set<uint64_t>()]() mutable {
    audit(cluster, compared);
  };
}

}  // namespace epocharray::sim
