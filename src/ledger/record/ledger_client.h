// The ledger as a typed record, with retries.
#pragma once

#include "io/context.h"
#include "io/ledger.h"
#include "io/task.h"
#include "ledger/record/ledger_record.h"

namespace epocharray {

class RecordTooLarge : public UsageError {
 public:
  using UsageError::ErrorOf;
};

constexpr const char* kNoRoomForHost =
    "the job goes on without this host, since etcd refuses a list of workers that has this host's "
    "too. Give it fewer --workers-per-host and more --threads, in an empty --dir";

class LedgerClient {
 public:
  LedgerClient(Context& context, Ledger& ledger) : context_(context), ledger_(ledger) {}

  /// The newest record seen so far. It changes at any wait, so don't keep the reference.
  const wire::LedgerRecord& record() const { return record_; }
  /// When this worker first saw the record's generation, which is after its view change started.
  Time generation_seen_at() const { return generation_seen_at_; }
  bool exists() const { return version_ != 0; }
  /// Why the ledger is out of reach, or can be read but not changed. Empty if all is well.
  const std::string& trouble() const { return trouble_.empty() ? write_trouble_ : trouble_; }

  /// Brings `record` up to date. Throws UsageError for an unknown format, and Fenced if the
  /// ledger is now that of another incarnation of the store.
  Task<bool> try_refresh();
  /// Until a read is as fast as this, the ledger counts as out of reach, with `why` as the trouble.
  void refuse_answers_slower_than(Duration delay, std::string why);
  /// The same, for as long as it takes.
  Task<> refresh();
  /// As Ledger::ping.
  Task<bool> ping();

  /// Calls `change` on the current record and swaps the result in, until that wins or `change`
  /// returns false. A swap whose reply was lost may have won, so `change` must recognize its own
  /// work. The first try uses `record` as it is, without a read. Throws RecordTooLarge.
  using Change = std::function<bool(wire::LedgerRecord&)>;
  Task<> update(Change change) { return update(std::move(change), std::nullopt); }

  /// The work of a swap that can be done ahead. It grows with the list of members.
  struct Draft {
    Ledger::Version replaces = 0;
    wire::LedgerRecord record;
    std::string bytes;
  };
  /// Nothing if `change` returns false.
  std::optional<Draft> draft_ahead(const Change& change);
  /// `draft` must be of the same change. It is used unless the record has changed since.
  Task<> update(Change change, std::optional<Draft> draft);

  /// Makes the first record of a new store, unless there is one.
  Task<> create(uint32_t block_bytes);
  /// On several hosts only an opening makes a record. If there is none, etcd has lost its keys, and
  /// the launcher is about to replace this worker. Throws Fenced if that does not come about.
  Task<> wait_for_record();
  /// Ends `generation`, unless somebody else has. The record then tells whose cause came first.
  Task<> start_view_change(Generation generation, Cause cause, WorkerId reporter = WorkerId::none);
  /// Tells the next view change, and a displaced job, that `generation` can't commit.
  Task<> note_blocked(Generation generation);

  Task<bool> try_post(const wire::Registration& registration);
  /// The registrations for this store and generation; none if the ledger is out of reach.
  Task<std::vector<wire::Registration>> registrations(uint64_t generation);
  Task<Ledger::Tolerance> fault_tolerance(int machines);
  void avoid(const std::string& machine) { ledger_.avoid(machine); }

 private:
  std::optional<Draft> draft_of(const Change& change) const;
  void take(wire::LedgerRecord record, Ledger::Version version);

  Context& context_;
  Ledger& ledger_;
  Ledger::Version version_ = 0;
  wire::LedgerRecord record_;
  Time generation_seen_at_{};
  uint64_t generation_of_machines_ = 0;  // The ledger was last told the machines of this one.
  Duration longest_delay_ = Duration::max();
  std::string why_too_slow_;
  std::string trouble_;  // The error of the last read.
  // The error of the last swap or use of the registrations. It is kept until the record changes.
  std::string write_trouble_;
};

}  // namespace epocharray
