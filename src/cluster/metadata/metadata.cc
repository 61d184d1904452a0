#include "cluster/metadata/metadata.h"

#include <google/protobuf/io/coded_stream.h>

#include <climits>

#include "base/check.h"
#include "base/run_list.h"
#include "epocharray/errors.hpp"
#include "rpc/wire/convert.h"

namespace epocharray {
namespace {

ExtentId end_of(const wire::Array& array, uint32_t block_bytes) {
  const Geometry geometry(array, block_bytes);
  if (geometry.blocks > kMaxArrayBlocks) throw Malformed("size of an array");
  return geometry.end_extent();
}

ExtentId first_of(ArrayId array) { return extent_of(block_at(array, 0)); }

constexpr size_t kMaxHeadBytes = 16;

/// Adds a field of type `bytes` to an encoded message, just as Protocol Buffers would write it.
void append_field(std::string& message, uint32_t number, std::string_view value) {
  using Stream = google::protobuf::io::CodedOutputStream;
  constexpr uint32_t kLengthDelimited = 2;
  if (value.empty()) return;
  std::array<uint8_t, kMaxHeadBytes> head{};
  uint8_t* end = Stream::WriteTagToArray(number << 3 | kLengthDelimited, head.data());
  end = Stream::WriteVarint64ToArray(value.size(), end);
  message.append(head.data(), end).append(value);
}

}  // namespace

Metadata::Metadata(uint32_t block_bytes, std::string_view snapshot) : block_bytes_(block_bytes) {
  auto parsed = wire::parse<wire::Snapshot>(snapshot);
  for (const wire::Catalogue* each : {&parsed.catalogue(), &parsed.catalogue_at_run_start()}) {
    for (const wire::Array& array : each->arrays()) end_of(array, block_bytes);
  }
  catalogue_ = Catalogue(parsed.catalogue());
  for_each_placement(parsed.map(), {}, [this](PlacedRange range) { map_.set(range); });
  take_in(parsed.derived());
  run_ = parsed.whole_run();
  run_.set_id(parsed.run());
  catalogue_at_run_start_ = Catalogue(parsed.catalogue_at_run_start());
  phases_ = SavedPhases(std::move(*parsed.mutable_saved_phases()));
  setup_.assign(parsed.saved_setup().begin(), parsed.saved_setup().end());
  has_setup_ = parsed.has_setup();
  for (const wire::Parameter& each : parsed.parameters()) parameters_[each.name()] = each.value();
  for (const wire::CatalogueBetweenPhases& each : parsed.catalogues_between_phases()) {
    between_phases_[each.ordinal()] = Catalogue(each.catalogue());
  }
  ledger_ = std::move(*parsed.mutable_ledger());
  origin_ = parsed.origin();
  same_blocks_as_.assign(parsed.same_blocks_as().begin(), parsed.same_blocks_as().end());
  if (parsed.has_guest()) restore_guest(parsed.guest());
  guest_commits_ = parsed.guest_commits();
  beginnings_ = parsed.beginnings();
  dropped_by_visits_.insert(parsed.dropped_by_visits().begin(), parsed.dropped_by_visits().end());
  for (const uint64_t array : parsed.written_by_run()) written_by_run_.insert(ArrayId(array));
  for (const wire::Array& array : parsed.catalogue().arrays()) {
    if (array.is_scratch()) scratch_.insert(ArrayId{array.id()});
  }
}

void Metadata::note_lost(const std::string& extents) {
  wire::Derived change;
  change.set_lost(extents);
  change.set_are_dropped(derived_.are_dropped());
  take_in(change);
  for (const ArrayId id : catalogue_.derived()) {
    const wire::Array& array = *catalogue_.find(id);
    if (derived_.are_dropped() || !Catalogue::is_made_from_input(array) ||
        !has_extent_of(extents, id)) {
      continue;
    }
    throw DataUnavailable("array '" + array.name() +
                          "' has lost records, which its run must first read from its input again");
  }
}

Catalogue Metadata::shown_catalogue() const {
  Catalogue shown = catalogue_;
  if (!derived_.are_dropped()) return shown;
  for (const ArrayId id : catalogue_.derived()) shown.drop(id);
  return shown;
}

std::string Metadata::snapshot() const {
  wire::Snapshot snapshot;
  snapshot.set_map(map_.encode());
  *snapshot.mutable_catalogue() = catalogue_.encode();
  if (!derived_.empty()) *snapshot.mutable_derived() = derived_.encoded();
  snapshot.set_run(run_.id());
  *snapshot.mutable_catalogue_at_run_start() = catalogue_at_run_start_.encode();
  snapshot.mutable_saved_setup()->Assign(setup_.begin(), setup_.end());
  snapshot.set_has_setup(has_setup_);
  for (const auto& [name, value] : parameters_) {
    wire::Parameter& each = *snapshot.add_parameters();
    each.set_name(name);
    each.set_value(value);
  }
  for (const auto& [ordinal, catalogue] : between_phases_) {
    wire::CatalogueBetweenPhases& each = *snapshot.add_catalogues_between_phases();
    each.set_ordinal(ordinal);
    *each.mutable_catalogue() = catalogue.encode();
  }
  *snapshot.mutable_ledger() = ledger_;
  if (origin_.epoch() != 0) *snapshot.mutable_origin() = origin_;
  snapshot.mutable_same_blocks_as()->Assign(same_blocks_as_.begin(), same_blocks_as_.end());
  for (const Metadata& guest : guest_) {
    snapshot.mutable_guest()->set_metadata(guest.snapshot());
    snapshot.mutable_guest()->mutable_generations()->Assign(guest_generations_.begin(),
                                                            guest_generations_.end());
  }
  snapshot.set_guest_commits(guest_commits_);
  snapshot.set_beginnings(beginnings_);
  for (const std::string& name : dropped_by_visits_) snapshot.add_dropped_by_visits(name);
  for (const ArrayId array : written_by_run_) snapshot.add_written_by_run(raw(array));
  std::string bytes = snapshot.SerializeAsString();
  // The saved phases can be far larger than all the rest, so they are not first copied into the
  // message.
  std::string last;
  append_field(last, wire::Snapshot::kWholeRunFieldNumber, run_.SerializeAsString());
  bytes.reserve(bytes.size() + kMaxHeadBytes + phases_.encoded().size() + last.size());
  append_field(bytes, wire::Snapshot::kSavedPhasesFieldNumber, phases_.encoded());
  bytes += last;
  EA_CHECK(bytes.size() <= INT_MAX);  // Or it could not be read again.
  return bytes;
}

/// A few bytes can name any number of extents, so each run is checked against the catalogue first.
void Metadata::for_each_placement(std::string_view list, const Ends& new_ends,
                                  const Visit& visit) const {
  for (RunReader runs(list); runs.peek();) {
    const Run run = *runs.peek();
    const ArrayId array = array_of(ExtentId{run.begin});
    const uint64_t first = raw(first_of(array));
    const uint64_t end = std::min(run.end, first + kMaxArrayBlocks / kExtentBlocks);
    const Placement placement = Placement::unpack(run.value);
    const auto edited = new_ends.find(array);
    const wire::Array* known = catalogue_.find(array);
    const bool is_in_array =
        edited != new_ends.end() || (known != nullptr && end <= raw(end_of(*known, block_bytes_)));
    const bool is_placement = placement ? placement.owner != placement.backup : run.value == 0;
    if (end <= run.begin || !is_in_array || !is_placement) throw Malformed("map");
    const uint64_t kept = edited != new_ends.end() ? std::min(end, raw(edited->second)) : end;
    if (run.begin < kept) visit({ExtentId{run.begin}, ExtentId{kept}, placement});
    runs.skip_to(end);
  }
}

void Metadata::for_each_move(const wire::Delta& delta, const Visit& visit) const {
  Ends new_ends;
  for (const wire::Edit& edit : delta.outcome().step().edits()) {
    const ArrayId array{edit.array().id()};
    if (edit.kind() == wire::Edit::HIDE) continue;
    const bool is_of_run = catalogue_.find(array) != nullptr && !scratch_.contains(array);
    if (is_of_run && delta.outcome().step().is_of_guest()) throw Malformed("guest's edit");
    const ExtentId end = end_of(edit.array(), block_bytes_);
    new_ends[array] = edit.kind() == wire::Edit::DROP ? first_of(array) : end;
  }
  for (const ArrayId array : scratch_dropped_by(delta)) new_ends[array] = first_of(array);
  for_each_placement(delta.moves(), new_ends, visit);
  for (const auto& [array, end] : new_ends) visit({end, first_of(next(array)), {}});
}

void Metadata::apply(const wire::Delta& delta) {
  if (delta.has_ledger()) ledger_ = delta.ledger();
  if (!delta.restored().empty()) {
    Metadata restored(block_bytes_, delta.restored());
    // The store may be opened before the ledger is copied again, so the copy changes as the ledger
    // does in this commit. Otherwise the restored run would seem to have been begun anew.
    ledger_.clear_unsaved_commands();
    if (const uint64_t resumed = restored.ledger_.run(); resumed != 0) {
      ledger_.set_run(resumed);
    } else if (ledger_.has_command()) {
      *ledger_.add_unsaved_commands() = ledger_.command();
    }
    ledger_.clear_finished_launches();
    restored.ledger_ = std::move(ledger_);
    *this = std::move(restored);
    return;
  }
  if (delta.has_same_blocks_as()) {
    same_blocks_as_.push_back(delta.same_blocks_as());
  } else {
    same_blocks_as_.clear();
  }
  for_each_move(delta, [this](PlacedRange range) { map_.set(range); });
  drop_scratch(scratch_dropped_by(delta));
  delta.outcome().step().is_of_guest() ? apply_for_guest(delta) : apply_for_run(delta);
  take_in(delta.derived());
}

void Metadata::take_in(const wire::Derived& derived) {
  derived_.apply(derived, catalogue_.derived());
  if (derived.checksums().empty() && derived.lost().empty()) return;
  for (const std::string* list : {&derived_.checksums(), &derived_.lost()}) {
    for (RunReader runs(*list); runs.peek(); runs.skip_to(runs.peek()->end)) {
      const wire::Array& array = *catalogue_.find(array_of(ExtentId{runs.peek()->begin}));
      if (runs.peek()->end > raw(end_of(array, block_bytes_))) throw Malformed("derived extents");
    }
  }
}

void Metadata::apply_for_run(const wire::Delta& delta) {
  if (guest(delta.run()) != nullptr) replace_run_by_guest();
  guest_.clear();
  if (delta.run() != run_.id() && delta.changed_run().repeats() == 0) {
    guest_commits_ = 0;
    parameters_.clear();
    dropped_by_visits_.clear();
    written_by_run_.clear();
  }
  if (delta.is_of_visit() && has_setup_) ++guest_commits_;  // Its program may count its own syncs.
  for (const uint64_t array : delta.first_written()) written_by_run_.insert(ArrayId(array));
  note_drops(delta);
  if (delta.outcome().step().begins_run()) ++beginnings_;
  const bool is_phase = delta.outcome().step().kind() == wire::Step::PHASE;
  // A phase after a program's own syncs shows that another program has taken up the run.
  if (delta.run() != run_.id() || (is_phase && has_setup_)) {
    catalogue_at_run_start_ = catalogue_;
    phases_ = {};
    setup_.clear();
    has_setup_ = false;
    between_phases_.clear();
  }
  for (const wire::Parameter& each : delta.outcome().parameters()) {
    if (each.name() != kOfCode) {
      parameters_[each.name()] = each.value();
    } else {
      std::erase_if(parameters_, [](const auto& old) { return old.first.starts_with(kOfCode); });
    }
  }
  if (delta.has_changed_run()) run_ = delta.changed_run();
  run_.set_id(delta.run());
  catalogue_.apply(delta.outcome());
  is_phase ? save_phase(delta.outcome()) : save_sync(delta.outcome());
}

/// A derived array is left out, since its recipe gives it its values again. So is one from
/// before the run that it has not written to: an operator drops an old result to make room for the
/// new one.
void Metadata::note_drops(const wire::Delta& delta) {
  for (const wire::Edit& edit : delta.outcome().step().edits()) {
    if (edit.kind() == wire::Edit::CREATE) dropped_by_visits_.erase(edit.array().name());
    const ArrayId id{edit.array().id()};
    if (edit.kind() != wire::Edit::DROP) continue;
    const bool was_written = written_by_run_.erase(id) != 0;
    if (delta.is_of_visit() && (was_written || catalogue_at_run_start_.find(id) == nullptr) &&
        std::ranges::count(catalogue_.derived(), id) == 0) {
      dropped_by_visits_.insert(edit.array().name());
    }
  }
}

void Metadata::save_sync(const wire::Outcome& outcome) {
  const auto& edits = outcome.step().edits();
  if (phases_.count() > 0) {
    if (edits.empty() && outcome.attributes().empty()) return;
    between_phases_[phases_.count()] = catalogue_;
  } else if (!has_setup_ && outcome.has_own_sync()) {
    const int64_t in_setup = std::min<int64_t>(outcome.setup_edits(), edits.size());
    setup_.assign(edits.begin(), edits.begin() + in_setup);
    has_setup_ = true;
  } else if (!has_setup_) {
    catalogue_at_run_start_ = catalogue_;
  }
}

size_t Metadata::bytes_saved_by(uint64_t run) const {
  if (const Metadata* own = guest(run)) return own->bytes_saved_by(run) + bytes_saved_by(run_.id());
  if (run != run_.id()) return 0;
  size_t bytes = phases_.encoded().size();
  for (const auto& [ordinal, catalogue] : between_phases_) bytes += catalogue.bytes();
  for (const auto& [name, value] : parameters_) bytes += name.size() + value.size();
  return bytes;
}

const std::string* Metadata::parameter_of(uint64_t run, const std::string& name) const {
  const auto found = parameters_.find(name);
  return run == run_.id() && found != parameters_.end() ? &found->second : nullptr;
}

std::map<std::string, std::string> Metadata::parameters_under(uint64_t run,
                                                              const std::string& prefix) const {
  std::map<std::string, std::string> found;
  for (const auto& [name, value] : parameters_) {
    if (run == run_.id() && name.starts_with(prefix)) found[name.substr(prefix.size())] = value;
  }
  return found;
}

const Catalogue* Metadata::catalogue_changed_before(uint64_t ordinal) const {
  const auto found = between_phases_.find(ordinal);
  return found == between_phases_.end() ? nullptr : &found->second;
}

/// A loop's earlier phases are forgotten, so a replay can't work out the catalogue from them. The
/// catalogue is therefore saved with the loop's state.
void Metadata::save_phase(wire::Outcome outcome) {
  outcome.clear_parameters();
  outcome.clear_guest_start();
  if (!outcome.step().has_loop()) return phases_.append(std::move(outcome));
  *outcome.mutable_step()->mutable_loop()->mutable_catalogue() = catalogue_.encode();
  phases_.replace_loop(std::move(outcome));
}

}  // namespace epocharray
