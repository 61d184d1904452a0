#include "checkpoint/checkpointer.h"

#include <fmt/format.h>

#include "base/run_list.h"
#include "checkpoint/choice.h"
#include "checkpoint/format/descent.h"
#include "checkpoint/format/names.h"
#include "checkpoint/format/series.h"

namespace epocharray::checkpoint {
namespace {

constexpr Duration kPollPeriod = std::chrono::milliseconds(200);

News news_of(const Part& plan, const Part& result, Duration took) {
  News news{.attempt = plan.attempt(),
            .epoch = plan.epoch(),
            .error = result.error(),
            .seconds = std::chrono::duration<double>(took).count(),
            .is_new = plan.has_name(),
            .stops = plan.stops() && result.error().empty(),
            .is_last = plan.is_last(),
            .finished_run = plan.finished_run(),
            .requests = {plan.requests().begin(), plan.requests().end()}};
  for (const DataFile& file : result.files()) news.written_bytes += file.bytes();
  return news;
}

/// Leaves out the files that are missing or have the wrong length, so that they are written again.
Task<Manifest> with_whole_files(SharedFolder& folder, const Manifest& manifest) {
  Manifest whole = manifest;
  whole.clear_files();
  for (const DataFile& file : manifest.files()) {
    const std::unique_ptr<SharedFile> opened = co_await folder.open(data_file_name(file.name()));
    if (opened && opened->bytes() == file.bytes()) *whole.add_files() = file;
  }
  co_return whole;
}

}  // namespace

Checkpointer::Checkpointer(Member& member)
    : member_(member),
      schedule_(member.schedule),
      folder_(schedule_.seams().folder),
      changed_(member.context.loop),
      has_ended_(member.context.loop) {}

// ---- Every worker

Task<> Checkpointer::run(const Layout& layout, std::function<Task<>()> wait_for_repairs) {
  if (folder_ == nullptr) co_return;
  layout_ = &layout;
  schedule_.tell_if_interrupted();
  Loop& loop = member_.context.loop;
  const Member::Decide decide = std::bind_front(&Checkpointer::decide, this);
  for (bool has_stopped = false; !has_stopped;) {
    Task<Part> asking = member_.exchange(schedule_.wishes(), decide);
    const Part plan = co_await asking;
    if (!plan.is_due()) continue;
    const Time began = loop.now();
    Part result = plan;
    if (plan.has_name()) {
      schedule_.note_begun(plan);
      // The news of the planned commit may still be on its way here.
      while (raw(epoch()) < plan.epoch()) co_await changed_.wait();
      co_await wait_for_repairs();
      result = co_await write(plan);
      if (result.is_due()) continue;
    }
    schedule_.hear(news_of(plan, result, loop.now() - began));
    has_stopped = plan.stops() && result.error().empty();
    if (is_last_) ended_run_.reset();
    from_backups_.clear();
    let_commits_go_on();
  }
}

Task<Part> Checkpointer::write(const Part& plan) {
  EA_CHECK(raw(epoch()) == plan.epoch());
  std::set<ExtentId> unreadable;
  std::vector<ExtentId> share = own_share(plan, unreadable);
  std::optional<PartWriter> writer;
  if (!share.empty()) writer.emplace(member_.context, member_.state.store(), std::move(share));
  Part mine;
  mine.set_stops(plan.stops());
  Task<Part> frozen = member_.exchange(mine, std::bind_front(&Checkpointer::note_all_frozen, this));
  co_await frozen;

  if (writer) {
    co_await noting_error(write_file(*writer, plan.name(), mine), mine);
    unreadable.insert(writer->corrupt().begin(), writer->corrupt().end());
    writer.reset();
  }
  // The abort makes such an extent lost. The next try records that, and a resume remakes it.
  if (std::ranges::any_of(unreadable, std::bind_front(&Layout::is_derived, layout_))) {
    throw EpochAborted("a checkpoint has found a corrupt derived block, which must be remade");
  }
  RunWriter list;
  for (const ExtentId extent : unreadable) list.add(raw(extent));
  mine.set_unreadable(list.finish());
  Task<Part> written = member_.exchange(mine, std::bind_front(&Checkpointer::conclude, this));
  co_return co_await written;
}

std::vector<ExtentId> Checkpointer::own_share(const Part& plan, std::set<ExtentId>& missing) const {
  std::vector<ExtentId> share;
  RunReader shared(plan.shared());
  RunReader from_backups(plan.from_backups());
  member_.state.metadata().map().scan([&](ExtentId extent, Placement) {
    const auto [owner, backup] = layout_->at(extent);
    const bool is_from_backup = backup != WorkerId::none && from_backups.contains(raw(extent));
    const WorkerId writer = is_from_backup ? backup : owner;
    if (writer != member_.peers.self() || shared.contains(raw(extent))) return;
    if (member_.state.store().holds(extent)) return share.push_back(extent);
    missing.insert(extent);
  });
  return share;
}

Task<> Checkpointer::write_file(PartWriter& writer, FileName name, Part& mine) {
  name.set_part(member_.peers.roster().rank_of(member_.peers.self()));
  const DataFile file = co_await writer.write(*folder_, name);
  *mine.add_files() = file;
}

Task<> Checkpointer::noting_error(Task<> step, Part& part) const {
  try {
    co_await step;
  } catch (const Error& error) {
    part.set_error(error.what());
  } catch (const std::system_error& error) {
    part.set_error(fmt::format("worker {}: {}", member_.context.settings.name, error.what()));
  }
}

Task<> Checkpointer::before_commit(const wire::Changes& changes) {
  if (folder_ == nullptr) co_return;
  Context& context = member_.context;
  const Time began = context.loop.now();
  while (holds_commits_ || schedule_.has_stopped()) co_await changed_.wait();
  context.counters.add(Counter::checkpoint_wait_us,
                       (context.loop.now() - began) / std::chrono::microseconds(1));
  is_committing_ = true;
  if (!member_.is_root()) co_return schedule_.changed.reset();
  if (!schedule_.changed) schedule_.changed.emplace(epoch());
  schedule_.changed->note(next(epoch()), changes, member_.state.metadata());
}

void Checkpointer::after_confirmation() {
  is_committing_ = false;
  changed_.notify_all();
}

// ---- The root

Task<> Checkpointer::take_last(uint64_t run) {
  if (folder_ == nullptr) co_return;
  ended_run_ = run;
  has_ended_.notify_all();
  while (ended_run_ || schedule_.has_stopped()) co_await changed_.wait();
}

Task<> Checkpointer::decide(Part& wishes) {
  const Duration interval = member_.context.settings.checkpoint.interval;
  if (!wishes.is_due() && !ended_run_)
    co_await has_ended_.wait_for(std::min(kPollPeriod, interval));
  is_last_ = ended_run_.has_value();
  if (is_last_) {
    wishes.set_is_due(true);
    wishes.set_is_last(true);
    wishes.set_stops(schedule_.has_stopped());  // A job that has come so far is left to finish.
  }
  if (!wishes.is_due()) co_return;
  attempt_ = member_.context.loop.random();
  wishes.set_attempt(attempt_);
  wishes.set_epoch(raw(epoch()));
  co_await noting_error(make_plan(wishes), wishes);
}

Task<> Checkpointer::make_plan(Part& plan) {
  co_await remove_unpublished();
  const SeriesEnd end = co_await read_end(*folder_);
  const std::optional<Manifest>& last = end.last_sound;
  const bool has_base = end.has_base();
  if (!end.damage.empty()) member_.context.log(LogLevel::warning, end.damage);
  Manifest base;
  if (has_base) base = co_await with_whole_files(*folder_, *last);
  holds_commits_ = true;
  while (is_committing_) co_await changed_.wait();
  EA_CHECK(member_.state.is_confirmed());
  plan.set_epoch(raw(epoch()));

  const Metadata& metadata = member_.state.metadata();
  manifest_ = member_.last_commit();
  if (last && !descends_from(manifest_, *last))
    throw UsageError(why_diverged(*folder_, *last, manifest_));
  if (!layout_->unavailable().empty()) throw DataUnavailable("some records have no copy");
  Metadata portable(metadata.block_bytes(), portable_metadata(metadata));
  portable.note_lost(layout_->lost());
  if (is_last_ && ended_run_ == metadata.run().id() &&
      member_.context.settings.start != Start::visit) {
    portable.finish_run();
    if (!metadata.run().command().name().empty()) plan.set_finished_run(metadata.run().id());
  }
  manifest_.set_metadata(portable_metadata(portable));
  manifest_.set_sequence(end.next_sequence);
  manifest_.set_may_be_shared(true);
  manifest_.set_run(metadata.run().id());
  manifest_.set_unix_seconds(schedule_.seams().unix_seconds());
  if (has_base) {
    const bool is_same =
        base.commit().epoch() == plan.epoch() && base.files_size() == last->files_size();
    if (is_same && (!is_last_ || run_of(base).state() == portable.run().state())) co_return;
    if (!schedule_.changed) schedule_.changed.emplace(epoch());
    // An extent that counts as lost must not come back with an older file.
    if (layout_->lost() != metadata.derived().lost()) base.clear_files();
    share_files(base,
                schedule_.changed->unchanged_since(Epoch{base.commit().epoch()}, metadata.map()),
                manifest_);
  }
  if (plan.finished_run() != 0) {
    // A run that was given a later end has yet to succeed with that.
    const std::vector<std::string> mark{success_mark_name(plan.finished_run())};
    Task<> removing = folder_->remove(mark);
    co_await removing;
  }
  plan.set_shared(extents_of(manifest_));
  plan.set_from_backups(from_backups_);
  FileName& name = *plan.mutable_name();
  name.set_sequence(manifest_.sequence());
  name.set_attempt(attempt_);
  for (int rank = 0; rank < member_.peers.roster().size(); ++rank) {
    name.set_part(rank);
    schedule_.unpublished.push_back(data_file_name(name));
  }
}

Task<> Checkpointer::note_all_frozen(Part& all) {
  if (!all.stops() && !member_.context.settings.checkpoint.blocks_commits) let_commits_go_on();
  co_return;
}

/// Sets `is_due` if the checkpoint is to be tried again at once.
Task<> Checkpointer::conclude(Part& all) {
  if (all.error().empty() && !all.unreadable().empty()) {
    const Metadata metadata(manifest_.block_bytes(), manifest_.metadata());
    all.set_error("no copy can be read of " +
                  describe_extents(metadata.catalogue(), metadata.block_bytes(), all.unreadable()));
    const std::string before =
        std::exchange(from_backups_, merge_runs(from_backups_, all.unreadable()));
    all.set_is_due(from_backups_ != before);
  }
  if (all.error().empty()) co_await noting_error(publish_files(all), all);
  Part tidying;
  if (all.error().empty()) {
    co_await noting_error(
        prune(*folder_, manifest_.run(), member_.context.settings.checkpoint.keep), tidying);
    if (tidying.error().empty()) co_return;
    member_.context.log(LogLevel::warning, "old checkpoints were not pruned: " + tidying.error());
  } else {
    co_await noting_error(remove_unpublished(), tidying);  // Or else the next attempt does.
  }
}

Task<> Checkpointer::publish_files(const Part& all) {
  manifest_.mutable_files()->MergeFrom(all.files());
  schedule_.unpublished.clear();  // Even a call that throws may have published them.
  co_await publish(*folder_, manifest_, attempt_);
}

Task<> Checkpointer::remove_unpublished() {
  if (schedule_.unpublished.empty()) co_return;
  Task<> removing = folder_->remove(schedule_.unpublished);
  co_await removing;
  schedule_.unpublished.clear();
}

void Checkpointer::let_commits_go_on() {
  holds_commits_ = false;
  changed_.notify_all();
}

}  // namespace epocharray::checkpoint
