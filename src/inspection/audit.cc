#include "inspection/audit.h"

#include <atomic>
#include <future>

#include "base/run_list.h"
#include "epocharray/errors.hpp"
#include "inspection/disk_audit.h"
#include "inspection/visit.h"
#include "launcher/link/store_folder.h"
#include "ledger/record/transitions.h"

namespace epocharray {
namespace {

/// The disks of one host are often one device, which a few readers keep busy.
constexpr int kParallelDisks = 8;

DiskAudit audit_own_disk(const Settings& worker, const LastCommit& commit) {
  const wire::Member* member = find_member(commit.ledger, worker.name);
  if (member == nullptr) throw EpochAborted("this worker was left out");
  return audit_disk(worker.data_folder, WorkerId{static_cast<uint16_t>(member->worker())}, commit);
}

/// A holder that reads a corrupt block of its own replaces it from the other copy.
void read_to_heal(Job& job, const Catalogue& catalogue, std::string_view blocks) {
  for_each_in(blocks, [&](uint64_t number, uint32_t) {
    const BlockId block{number};
    const RawArray array = job.open(catalogue.find(array_of(block))->name());
    try {
      array.read(array.block_of(index_in_array(block) * array.records_per_block()));
    } catch (const DataUnavailable&) {
      // It stays corrupt, and the second audit will say so.
    }
  });
}

}  // namespace

Findings audit_folder(const std::filesystem::path& store_folder) {
  const Descriptor lock = keep_jobs_out_of(store_folder);
  const LastCommit commit = last_commit_in(store_folder);
  const auto& seats = commit.ledger.seats();
  std::vector<DiskAudit> audits(seats.size());
  std::atomic<int> next_seat = 0;
  const auto audit_some = [&] {
    for (int seat = next_seat++; seat < seats.size(); seat = next_seat++) {
      audits[seat] = audit_disk(data_folder_of(store_folder, seats[seat].name()),
                                WorkerId{static_cast<uint16_t>(seat + 1)}, commit);
    }
  };
  std::vector<std::future<void>> readers(kParallelDisks);
  for (auto& reader : readers) reader = std::async(std::launch::async, audit_some);
  for (auto& reader : readers) reader.get();
  return findings_of(commit, audits);
}

Findings audit_as_worker(const Settings& worker, bool repair) {
  Findings findings;
  visit_store(worker, [&](Job& job) {
    job.sync();  // It waits for the copies that are being rebuilt.
    LastCommit commit = last_commit_seen_by(worker);
    DiskAudit audit = audit_own_disk(worker, commit);
    if (repair) {
      read_to_heal(job, commit.metadata.catalogue(), audit.corrupt_blocks);
      job.sync();
      commit = last_commit_seen_by(worker);
      if (!audit.corrupt_blocks.empty()) audit = audit_own_disk(worker, commit);
    }
    const std::string encoded = encode(audit);
    job.gather_bytes("audits", job.rank(), std::as_bytes(std::span(encoded)));
    for (const char* name : {"healed_blocks", "extents_repaired"}) {
      job.sum(name, job.counters()[name]);
    }
    const Results results = job.sync();
    findings = findings_of(commit, decode_audits(results.gathered_bytes("audits")));
    findings["corrupt_copies_replaced"] = results.integer("healed_blocks");
    findings["extent_copies_rebuilt"] = results.integer("extents_repaired");
  });
  return findings;
}

}  // namespace epocharray
