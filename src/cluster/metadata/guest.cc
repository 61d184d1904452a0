// Metadata: the commits of a guest, which is a job beside another command's unfinished run. It is
// either a search, or a reader that calls `sync` itself.
//
// The guest has a Metadata of its own inside the store's, for its phases and for the catalogue as
// it sees it. All that reaches the store's catalogue is the arrays that it makes, so that their
// blocks are kept and repaired like any others. They have other names there, since the run may have
// scratch of the same names. The next commit of any other job drops them.
#include "base/malformed.h"
#include "cluster/metadata/metadata.h"
#include "rpc/wire/convert.h"

namespace epocharray {
namespace {

constexpr char kScratchPrefix[] = "_search.";

}  // namespace

const Metadata* Metadata::guest(uint64_t run) const {
  const bool is_it = !guest_.empty() && guest_.front().run_.id() == run && run != run_.id();
  return is_it ? &guest_.front() : nullptr;
}

void Metadata::restore_guest(const wire::UnsavedPhases& saved) {
  if (wire::parse<wire::Snapshot>(saved.metadata()).has_guest()) throw Malformed("guest");
  guest_.clear();
  guest_.emplace_back(block_bytes_, saved.metadata());
  guest_generations_.assign(saved.generations().begin(), saved.generations().end());
}

void Metadata::apply_for_guest(const wire::Delta& delta) {
  if (guest(delta.run()) == nullptr) {
    restore_guest(delta.outcome().guest_start());
    guest_.front().catalogue_ = guest_.front().catalogue_at_run_start_ = catalogue_;
  }
  guest_.front().apply_for_run(delta);
  ++guest_commits_;

  wire::Outcome in_store;
  for (wire::Edit edit : delta.outcome().step().edits()) {
    if (edit.kind() == wire::Edit::HIDE) continue;
    if (edit.kind() == wire::Edit::CREATE) scratch_.insert(ArrayId{edit.array().id()});
    if (edit.kind() == wire::Edit::DROP) scratch_.erase(ArrayId{edit.array().id()});
    edit.mutable_array()->set_name(kScratchPrefix + edit.array().name());
    edit.mutable_array()->set_is_scratch(true);
    *in_store.mutable_step()->add_edits() = std::move(edit);
  }
  catalogue_.apply(in_store);
  // The run's next array gets a later id than it would have, and a replay must know that.
  save_sync(in_store);
}

/// Only in the logs of version 0.2.0, whose guests could go on to change the store.
void Metadata::replace_run_by_guest() {
  Metadata& guest = guest_.front();
  run_.set_id(guest.run_.id());
  catalogue_at_run_start_ = guest.catalogue_at_run_start_;
  phases_ = std::move(guest.phases_);
  setup_ = std::move(guest.setup_);
  has_setup_ = guest.has_setup_;
  between_phases_ = std::move(guest.between_phases_);
  parameters_ = std::move(guest.parameters_);
  guest_commits_ = 0;
}

/// A commit that skips repairs leaves the map as it is.
std::set<ArrayId> Metadata::scratch_dropped_by(const wire::Delta& delta) const {
  const bool is_of_guest = delta.outcome().step().is_of_guest();
  if ((is_of_guest && guest(delta.run()) != nullptr) || delta.has_same_blocks_as()) return {};
  std::set<ArrayId> dropped = scratch_;
  if (is_of_guest) return dropped;
  // Nobody can remake the derived arrays of a run that another has replaced.
  for (const ArrayId id : catalogue_.derived_by_others(delta.run())) dropped.insert(id);
  return dropped;
}

void Metadata::drop_scratch(const std::set<ArrayId>& arrays) {
  for (const ArrayId id : arrays) {
    catalogue_.drop(id);
    scratch_.erase(id);
  }
}

}  // namespace epocharray
