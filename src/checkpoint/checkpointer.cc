#include "checkpoint/checkpointer.h"

#include <fmt/format.h>

#include <bit>

#include "base/run_list.h"
#include "checkpoint/choice.h"
#include "checkpoint/format/descent.h"
#include "checkpoint/format/names.h"
#include "checkpoint/head_keeper.h"
#include "checkpoint/shared_files.h"

namespace epocharray::checkpoint {
namespace {

constexpr Duration kPollPeriod = std::chrono::milliseconds(200);
constexpr Duration kCheckReportPeriod = std::chrono::seconds(1);

/// Whether the program waits for a checkpoint that so many aborts have interrupted: from 2 to 7,
/// from 16 to 31, from 64 to 127, and so on. So a long checkpoint gets its time, and one that can
/// never end does not keep the job from finishing.
bool holds_commits_after(uint32_t interruptions) {
  return interruptions >= 2 && (interruptions < 8 || std::bit_width(interruptions) % 2 == 1);
}

News news_of(const Part& plan, const Part& result, Duration took) {
  News news{.attempt = plan.attempt(),
            .epoch = plan.shown_epoch(),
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

void name_last_commit(DurableState& state, Part& plan) {
  plan.set_epoch(raw(state.store().committed().epoch));
  plan.set_shown_epoch(state.metadata().shown_epoch(plan.epoch()));
}

}  // namespace

Checkpointer::Checkpointer(Member& member)
    : member_(member),
      schedule_(member.schedule),
      folder_(schedule_.seams().folder),
      changed_(member.context.loop),
      has_ended_(member.context.loop) {}

// ---- Every worker

Task<> Checkpointer::run(const Layout& layout, uint64_t succeeded_run,
                         std::function<Task<>()> wait_for_repairs) {
  if (folder_ == nullptr) co_return;
  layout_ = &layout;
  succeeded_run_ = succeeded_run;
  schedule_.tell_if_interrupted();
  holds_commits_ = member_.is_root() && holds_commits_after(schedule_.interruptions());
  Loop& loop = member_.context.loop;
  const Member::Decide decide = std::bind_front(&Checkpointer::decide, this);
  for (bool has_stopped = false; !has_stopped;) {
    Part wishes = schedule_.wishes();
    schedule_.own_files.offer(wishes);
    wishes.set_interruptions(schedule_.interruptions());
    if (wishes.interruptions() != 0) wishes.add_veterans(raw(member_.peers.self()));
    Task<Part> asking = member_.exchange(wishes, decide);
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
    }
    schedule_.own_files.clear();
    if (plan.has_name() && result.is_due()) continue;
    if (result.error().empty()) {
      const Part verdict = co_await check_shared_files(plan);
      if (verdict.is_due()) continue;
      result.set_error(verdict.error());
    }
    schedule_.hear(news_of(plan, result, loop.now() - began));
    has_stopped = plan.stops() && result.error().empty();
    if (is_last_) ended_run_.reset();
    from_backups_.clear();
    has_just_checked_ = false;
    let_commits_go_on();
  }
}

Task<Part> Checkpointer::write(const Part& plan) {
  EA_CHECK(raw(epoch()) == plan.epoch());
  std::set<ExtentId> unreadable;
  schedule_.own_files.follow(plan, member_.state.store(), own_share(plan, unreadable),
                             member_.peers.roster().rank_of(member_.peers.self()));
  Part mine;
  mine.set_stops(plan.stops());
  const Member::Decide begin = [&](Part& all) { return note_all_frozen(plan, all); };
  Task<Part> frozen = member_.exchange(mine, begin);
  const Part begun = co_await frozen;
  if (!begun.error().empty()) co_return begun;

  co_await schedule_.own_files.finish(*folder_, mine, unreadable);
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

/// An owner that has been restarted during this checkpoint may be so again, so its backups write.
std::vector<ExtentId> Checkpointer::own_share(const Part& plan, std::set<ExtentId>& missing) const {
  std::vector<ExtentId> share;
  const std::set<uint32_t> veterans(plan.veterans().begin(), plan.veterans().end());
  RunReader from_backups(plan.from_backups());
  for_each_in(plan.to_write(), [&](uint64_t number, uint32_t) {
    const ExtentId extent{number};
    const auto [owner, backup] = layout_->at(extent);
    const bool spares_owner = !veterans.contains(raw(owner)) && veterans.contains(raw(backup));
    const bool is_from_backup =
        backup != WorkerId::none && from_backups.contains(number) != spares_owner;
    if ((is_from_backup ? backup : owner) != member_.peers.self()) return;
    if (member_.state.store().holds(extent)) return share.push_back(extent);
    missing.insert(extent);
  });
  return share;
}

Task<Part> Checkpointer::check_shared_files(const Part& plan) {
  if (!plan.stops()) let_commits_go_on();
  const Member::Decide judge = [&](Part& all) { return judge_check(plan, all); };
  Part mine;
  TaskGroup reading(member_.context.loop);
  reading.spawn(check_own_share(member_, plan, mine));
  while (true) {
    const bool has_read_all = co_await reading.wait_for(kCheckReportPeriod);
    mine.set_is_reading(!has_read_all);
    mine.set_stops(schedule_.wishes().stops());
    Task<Part> judging = member_.exchange(mine, judge);
    const Part verdict = co_await judging;
    if (!verdict.is_reading()) co_return verdict;
  }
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
  if (!wishes.is_due()) co_return let_commits_go_on();
  attempt_ = member_.context.loop.random();
  wishes.set_attempt(attempt_);
  name_last_commit(member_.state, wishes);
  co_await noting_error(make_plan(wishes), wishes);
}

Task<> Checkpointer::make_plan(Part& plan) {
  draft_ = {};
  const SeriesEnd end = co_await read_end(*folder_);
  std::optional<Manifest> base = co_await prepare_folder(end, *plan.mutable_kept_files());
  holds_commits_ = true;
  while (is_committing_) co_await changed_.wait();
  if (!schedule_.changed) schedule_.changed.emplace(epoch());
  if (!go_on_with_unfinished(plan, end.next_sequence)) {
    begin_manifest(plan, end.next_sequence);
    if (plan.finished_run() != 0) {
      // The program has yet to succeed after this end of its run.
      const std::vector<std::string> mark{success_mark_name(plan.finished_run())};
      Task<> removing = folder_->remove(mark);
      co_await removing;
    }
    if (!plan_last_commit(plan, end, std::move(base))) co_return;
  }
  plan.set_epoch_of_files(manifest_.commit().epoch());
  holds_until_published_ =
      holds_commits_after(plan.interruptions()) && plan.epoch_of_files() == plan.epoch();
  plan.set_from_backups(from_backups_);
  plan.mutable_name()->set_sequence(manifest_.sequence());
  plan.mutable_name()->set_attempt(attempt_);
}

bool Checkpointer::go_on_with_unfinished(Part& plan, uint64_t sequence) {
  const std::optional<Part>& first = schedule_.unfinished;
  const auto is_of_first = [&](uint64_t request) {
    return std::ranges::count(first->requests(), request) != 0;
  };
  // A request that has come since is for a later commit.
  if (!first || manifest_.sequence() != sequence || plan.stops() || plan.is_last() ||
      manifest_.head() != member_.ledger.record().head() ||
      !std::ranges::all_of(plan.requests(), is_of_first)) {
    return false;
  }
  const uint64_t of_files = manifest_.commit().epoch();
  Salvage salvage(first->to_write(), plan.kept_files(),
                  [of_files](uint64_t epoch, ExtentId) { return epoch == of_files; });
  bool is_rest_there = true;
  for_each_in(salvage.to_write, [&](uint64_t number, uint32_t) {
    const ExtentId extent{number};
    is_rest_there &= member_.state.metadata().map().at(extent) && layout_->at(extent) &&
                     is_unchanged_since(of_files, extent);
  });
  if (!is_rest_there) return false;
  plan.set_epoch(raw(epoch()));
  plan.set_shown_epoch(shown_epoch(manifest_));
  *plan.mutable_files_to_check() = first->files_to_check();
  *plan.mutable_kept_files() = std::move(salvage.taken);
  plan.set_to_write(std::move(salvage.to_write));
  return true;
}

bool Checkpointer::plan_last_commit(Part& plan, const SeriesEnd& end,
                                    std::optional<Manifest> base) {
  const Metadata& metadata = member_.state.metadata();
  if (base) {
    const bool needs_check = !has_just_checked_ && !schedule_.has_stopped();
    const bool is_same = base->commit().epoch() == plan.epoch() &&
                         base->files_size() == end.last_sound->files_size() &&
                         (!is_last_ || run_of(*base).state() == run_of(manifest_).state()) &&
                         (!plan.is_kept() || base->run() == 0);
    if (is_same) {
      if (needs_check) *plan.mutable_files_to_check() = base->files();
      return false;
    }
    // An extent that counts as lost must not come back with an older file.
    if (layout_->lost() != metadata.derived().lost()) base->clear_files();
    share_files(*base,
                schedule_.changed->unchanged_since(Epoch{base->commit().epoch()}, metadata.map()),
                manifest_);
    if (needs_check) *plan.mutable_files_to_check() = manifest_.files();
  }
  const std::string shared_list = extents_of(manifest_);
  RunReader shared(shared_list);
  RunWriter needed;
  metadata.map().scan([&](ExtentId extent, Placement) {
    if (!shared.contains(raw(extent)) && layout_->at(extent)) needed.add(raw(extent));
  });
  plan.set_to_write(needed.finish());
  if (!plan.stops() && !plan.is_last()) schedule_.unfinished = plan;
  Salvage salvage(plan.to_write(), plan.kept_files(),
                  std::bind_front(&Checkpointer::is_unchanged_since, this));
  *plan.mutable_kept_files() = std::move(salvage.taken);
  plan.set_to_write(std::move(salvage.to_write));
  return true;
}

/// The marks of an aborted commit say nothing of the last one.
bool Checkpointer::is_unchanged_since(uint64_t ancestor, ExtentId extent) const {
  return ancestor == raw(epoch()) || schedule_.changed->is_unchanged_since(Epoch{ancestor}, extent);
}

Task<std::optional<Manifest>> Checkpointer::prepare_folder(const SeriesEnd& end,
                                                           KeptFiles& offered) {
  const std::optional<Manifest>& last = end.last_sound;
  const Manifest store = member_.last_commit();
  if (last && !descends_from(store, *last)) throw UsageError(why_diverged(*folder_, *last, store));
  if (!schedule_.has_stopped()) co_await check_holds_head(member_);
  if (!end.damage.empty()) member_.context.log(LogLevel::warning, end.damage);
  const auto is_of_other = [&](const KeptFile& each) {
    return each.file().name().sequence() != end.next_sequence;
  };
  offered.erase(std::remove_if(offered.begin(), offered.end(), is_of_other), offered.end());
  if (offered.empty()) {
    co_await tidy(remove_unpublished(*folder_, end.next_sequence));
  } else {
    co_await begin_draft(end.next_sequence);
    co_await drop_ended(*folder_, offered);
  }
  // The last writer may have got no further than to name its manifest. This makes that durable.
  Task<> syncing = folder_->remove({});
  co_await syncing;
  std::optional<Manifest> base;
  if (end.has_base()) base = co_await with_whole_files(schedule_, *last);
  // An abort may have come before the pruning. But an older checkpoint may be the only sound one.
  const bool is_sound = base && base->files_size() == last->files_size();
  co_await prune_for(is_sound ? own_run() : 0);
  co_return base;
}

void Checkpointer::begin_manifest(Part& plan, uint64_t sequence) {
  EA_CHECK(member_.state.is_confirmed());
  schedule_.unfinished.reset();
  name_last_commit(member_.state, plan);
  if (!layout_->unavailable().empty()) throw DataUnavailable("some records have no copy");
  const Metadata& metadata = member_.state.metadata();
  const std::string snapshot = metadata.snapshot();
  const SplitSnapshot split(snapshot);
  Metadata portable(metadata.block_bytes(), split.rest);
  portable.note_lost(layout_->lost());
  if (is_last_ && ended_run_ == metadata.run().id() &&
      member_.context.settings.start != Start::visit) {
    portable.finish_run();
    plan.set_finished_run(metadata.run().id());
  }
  portable.set_run_succeeded(metadata.run().id() == succeeded_run_);
  manifest_ = member_.last_commit();
  manifest_.set_metadata(with_saved_phases(portable_metadata(portable), split.saved_phases));
  manifest_.set_sequence(sequence);
  manifest_.set_may_be_shared(true);
  put_under_head(manifest_, member_.ledger.record().head());
  manifest_.set_run(plan.is_kept() ? 0 : own_run());
  manifest_.set_unix_seconds(schedule_.seams().unix_seconds());
}

Task<> Checkpointer::note_all_frozen(const Part& plan, Part& all) {
  const bool holds = holds_until_published_ || member_.context.settings.checkpoint.blocks_commits;
  if (!all.stops() && !holds) let_commits_go_on();
  if (!draft_.file) co_return co_await noting_error(begin_draft(manifest_.sequence()), all);
  std::set<std::string> taken;
  for (const KeptFile& each : plan.kept_files()) taken.insert(data_file_name(each.file().name()));
  co_await tidy(remove_other_attempts(*folder_, plan.name(), std::move(taken)));
}

Task<> Checkpointer::begin_draft(uint64_t sequence) {
  draft_ = co_await begin_attempt(*folder_, sequence, attempt_);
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
  {
    const Finally leave_only_shared([this, shared = manifest_.files_size()] {
      manifest_.mutable_files()->DeleteSubrange(shared, manifest_.files_size() - shared);
    });
    manifest_.mutable_files()->MergeFrom(all.files());
    if (all.error().empty()) co_await noting_error(publish(*folder_, manifest_, draft_), all);
  }
  draft_ = {};
  schedule_.unfinished.reset();
  manifest_.clear_metadata();
  manifest_.mutable_metadata()->shrink_to_fit();
  if (all.error().empty()) co_return schedule_.damaged_files.clear();
  co_await tidy(remove_unpublished(*folder_, manifest_.sequence(), attempt_));
}

/// Likewise. A stop ends another checkpoint's check, since its own follows.
Task<> Checkpointer::judge_check(const Part& plan, Part& all) {
  const bool ends_job = plan.stops() || plan.is_last();
  const bool gives_way = all.is_reading() && all.stops() && !ends_job;
  if (all.is_reading() && !gives_way) co_return;
  all.set_is_reading(false);
  schedule_.damaged_files.insert(all.damaged_files().begin(), all.damaged_files().end());
  has_just_checked_ = !gives_way;
  all.set_is_due(gives_way || !all.damaged_files().empty());
  if (all.is_due()) co_return;
  if (plan.has_name()) co_await prune_for(own_run());
  if (!ends_job || member_.ledger.record().head() == 0) co_return;
  EA_CHECK(!is_committing_ && raw(epoch()) == plan.epoch());
  std::string draft;
  co_await noting_error(draft_closed_head(member_, draft), all);
  if (all.error().empty()) co_await close_head(member_, draft);
}

Task<> Checkpointer::prune_for(uint64_t run) {
  return tidy(prune(*folder_, run, member_.context.settings.checkpoint.keep));
}

Task<> Checkpointer::tidy(Task<> step) {
  Part outcome;
  co_await noting_error(std::move(step), outcome);
  if (outcome.error().empty()) co_return;
  member_.context.log(LogLevel::warning, "old checkpoints were not pruned: " + outcome.error());
}

/// That need not be the run which has made the last commit.
uint64_t Checkpointer::own_run() const {
  return member_.context.settings.start == Start::visit ? 0
                                                        : member_.state.metadata().ledger().run();
}

void Checkpointer::let_commits_go_on() {
  holds_commits_ = false;
  changed_.notify_all();
}

}  // namespace epocharray::checkpoint
