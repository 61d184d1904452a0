#include "checkpoint/restorer.h"

#include <fmt/format.h>

#include <bit>

#include "base/run_list.h"
#include "checkpoint/format/manifest.h"
#include "checkpoint/going_back.h"
#include "ledger/record/runs.h"
#include "ledger/record/transitions.h"
#include "storage/codec/encoded_block.h"

namespace epocharray::checkpoint {
namespace {

constexpr size_t kParallelExtents = 4;
constexpr size_t kReadBytes = 1 << 20;

/// Assigns a copy to `wanted`, unless that is crowded and another has more room.
WorkerId assign_copy(Room& room, const Roster& roster, const Tally& tally, uint64_t extent,
                     WorkerId wanted, WorkerId owner = WorkerId::none) {
  if (room.crowding(wanted)) {
    const auto candidates = owner == WorkerId::none ? std::vector{wanted} : roster.partners(owner);
    wanted = choose_taker(roster, candidates, owner, extent, [&](WorkerId worker) {
      return std::tuple(room.crowding(worker), tally.held(worker));
    });
  }
  room.assign_copy(wanted);
  return wanted;
}

/// Each worker owns one stretch of each array, since neighbouring records tend to be used together.
/// The extents of `map` are staged already, and stay where they are. All workers share the
/// rest, since one that had to make up for a whole share would take as long as the first try.
OwnershipMap place(const Manifest& manifest, const Roster& roster, uint32_t copies, Room room,
                   OwnershipMap map) {
  const Metadata metadata(manifest.block_bytes(), manifest.metadata());
  const std::string extents = extents_of(manifest);
  std::map<ArrayId, uint64_t> counts;
  for_each_in(extents, [&](uint64_t extent, uint32_t) {
    if (!map.at(ExtentId{extent})) ++counts[array_of(ExtentId{extent})];
  });
  uint64_t file_bytes = 0, file_extents = 0;
  for (const DataFile& file : manifest.files()) {
    file_bytes += file.bytes();
    file_extents += file.extent_count();
  }
  room.expect_extents_like(file_bytes, file_extents);
  const uint64_t workers = roster.stayers();
  std::vector<std::vector<WorkerId>> partners(workers);
  map.scan([&](ExtentId, Placement staged) {
    room.assign_copy(staged.owner);
    if (staged.backup != WorkerId::none) room.assign_copy(staged.backup);
  });
  std::map<ArrayId, uint64_t> placed;
  uint64_t dealt = 0;
  for_each_in(extents, [&](uint64_t extent, uint32_t) {
    if (map.at(ExtentId{extent})) return;
    const ArrayId array = array_of(ExtentId{extent});
    const uint64_t rank =
        counts[array] < workers ? dealt++ % workers : placed[array]++ * workers / counts[array];
    Placement placement{assign_copy(room, roster, map.tally(), extent, roster.members()[rank].id)};
    if (copies > 1 && !metadata.derived().includes(ExtentId{extent})) {
      std::vector<WorkerId>& others = partners[roster.rank_of(placement.owner)];
      if (others.empty()) others = roster.partners(placement.owner);
      const WorkerId next = others[(rank + map.tally().owned(placement.owner)) % others.size()];
      placement.backup = assign_copy(room, roster, map.tally(), extent, next, placement.owner);
    }
    map.set(ExtentId{extent}, placement);
  });
  return map;
}

void commit_in_ledger(wire::LedgerRecord& record, const Part& plan, uint64_t map_digest) {
  // Like a guest's commit, it is no step of the job's run.
  commit(record, map_digest, /*is_guest=*/true);
  record.clear_has_job_committed();
  record.set_commit_epoch(plan.manifest().commit().epoch());
  *record.mutable_saved_run() = run_of(plan.manifest());
  if (plan.resumes()) adopt_saved_run(record);
  // They were begun before this run was known, so only the present job can be a new start of it.
  record.clear_unsaved_commands();
  if (!plan.resumes()) *record.add_unsaved_commands() = record.purpose().command();
  record.clear_finished_launches();
  if (record.state() != wire::LedgerRecord::RUNNING) return;
  start_view_change(record, {ErrorKind::epoch_aborted, "a checkpoint was restored"});
}

}  // namespace

Task<> Restorer::restore_if_needed(const wire::LedgerRecord& record, const Room& room,
                                   const Commit& commit) {
  const Part plan = co_await heads_.take(record);
  if (!plan.has_manifest()) co_return member_.state.drop_staged();

  if (!plan.is_from_source())
    co_await unavailable_on_error(make_room_to_restore(member_, plan.manifest()));
  member_.schedule.restoring = Epoch{plan.manifest().commit().epoch()};
  member_.schedule.changed.reset();
  const OwnershipMap kept =
      co_await member_.schedule.staging.take_stock(member_, plan.manifest(), record.copies());
  map_ = place(plan.manifest(), member_.peers.roster(), record.copies(), room, kept);
  co_await unavailable_on_error(copy_owned(plan, kept));
  std::string saved_phases = co_await heads_.share_saved_phases();  // All have staged by then.
  co_await prepare(plan, std::move(saved_phases));
  Task<Part> committing = member_.exchange({}, [&](Part&) {
    return commit([&](wire::LedgerRecord& next) { commit_in_ledger(next, plan, map_.digest()); });
  });
  co_await committing;
}

Task<> Restorer::copy_owned(const Part& plan, const OwnershipMap& kept) {
  const Manifest& manifest = plan.manifest();
  const Seams& seams = member_.schedule.seams();
  SharedFolder* const folder = plan.is_from_source() ? seams.source : seams.folder;
  if (folder == nullptr) throw UsageError("all hosts need the same --checkpoint and --from");
  std::map<int, std::vector<ExtentId>> by_file;
  for_each_in(extents_of(manifest), [&](uint64_t number, uint32_t file) {
    const ExtentId extent{number};
    if (map_.at(extent).owner == member_.peers.self() && !kept.at(extent))
      by_file[int(file)].push_back(extent);
  });
  const uint32_t block_bytes = manifest.block_bytes();
  buffers_.emplace(member_.context.loop, std::clamp<size_t>(2 * kReadBytes / block_bytes, 1, 64),
                   block_bytes);
  TaskGroup copies(member_.context.loop);
  for (const auto& [index, extents] : by_file) {
    DataFileReader opened =
        co_await DataFileReader::open(*folder, manifest.files(index), block_bytes);
    const auto file = std::make_shared<const DataFileReader>(std::move(opened));
    for (const ExtentId extent : extents) {
      copies.spawn(copy_extent(file, extent));
      co_await copies.wait(kParallelExtents - 1);
    }
  }
  co_await copies.wait();
}

Task<> Restorer::copy_extent(std::shared_ptr<const DataFileReader> reader, ExtentId extent) {
  const DataFileReader& file = *reader;
  const ExtentPlaces places = co_await file.locate(extent);
  const size_t block_bytes = buffers_->buffer_bytes();
  const size_t step = std::clamp<size_t>(kReadBytes / block_bytes, 1, kExtentBlocks);
  for (uint32_t first = 0; first < kExtentBlocks; first += step) {
    const auto blocks = std::span(places).subspan(first, step);
    const uint64_t begin = blocks.front().offset;
    const Buffer bytes =
        Buffer::of(std::string(blocks.back().offset + blocks.back().encoded_bytes - begin, '\0'));
    if (bytes.size() == 0) continue;
    co_await file.read(blocks, bytes);
    member_.context.counters.add(Counter::checkpoint_bytes_restored, bytes.size());
    TaskGroup copies(member_.context.loop);
    for (uint32_t position = first; position < first + step; ++position) {
      const BlockPlace& place = places[position];
      if (place.encoded_bytes == 0) continue;
      const Buffer encoded = bytes.after(place.offset - begin).first(place.encoded_bytes);
      if (!is_encoded_block(encoded.span(), block_bytes))
        file.throw_damaged("a block is malformed");
      copies.spawn(copy_block(block_at(extent, position), {encoded, place.checksum}));
    }
    co_await copies.wait();
  }
  member_.schedule.staging.note_copied(extent, map_.at(extent).backup);
}

Task<> Restorer::copy_block(BlockId block, Payload encoded) {
  TaskGroup sending(member_.context.loop);
  if (const WorkerId backup = map_.at(extent_of(block)).backup; backup != WorkerId::none) {
    wire::Request request;
    request.mutable_write()->set_block(raw(block));
    request.mutable_write()->set_is_restored(true);
    sending.spawn(member_.peers.tell(backup, std::move(request), encoded));
  }
  {
    const Buffer aligned = co_await buffers_->acquire();
    std::ranges::copy(encoded.bytes.span(), aligned.data());
    co_await member_.state.store().stage(block, aligned.first(encoded.bytes.size()),
                                         encoded.checksum);
  }
  co_await sending.wait();
}

Task<> Restorer::stage(Incoming call) {
  Store& store = member_.state.store();
  Payload encoded = call.take_payload();
  if (!is_encoded_block(encoded.bytes.span(), store.block_bytes())) throw Malformed("write");
  const BlockId block{call.request().write().block()};
  co_await store.stage(block, std::move(encoded.bytes), encoded.checksum);
  call.reply();
}

Task<> Restorer::prepare(const Part& plan, std::string saved_phases) {
  const Manifest& manifest = plan.manifest();
  Store& store = member_.state.store();
  const WorkerId self = member_.peers.self();
  std::vector<ExtentId> gained;
  map_.scan([&](ExtentId extent, Placement placement) {
    if (!placement.includes(self)) return;
    if (!store.holds(extent)) return gained.push_back(extent);
    for (BlockMask old = store.stored(extent); old != 0; old &= old - 1) {
      const BlockId block = block_at(extent, std::countr_zero(old));
      if (!store.is_staged(block)) store.stage_zeros(block);
    }
  });
  std::vector<ExtentId> dropped = store.held();
  std::erase_if(dropped, [&](ExtentId extent) { return map_.at(extent).includes(self); });
  auto snapshot = wire::parse<wire::Snapshot>(manifest.metadata());
  snapshot.set_map(map_.encode());
  snapshot.mutable_ledger()->set_run(plan.resumes() ? snapshot.run() : 0);
  wire::Delta delta;
  delta.set_restored(with_saved_phases(snapshot.SerializeAsString(), saved_phases));
  saved_phases = std::string();
  const Stamp commit{member_.peers.stamp().generation, Epoch{manifest.commit().epoch()}};
  return member_.state.prepare(commit, std::move(delta), std::move(gained), std::move(dropped));
}

}  // namespace epocharray::checkpoint
