#include "checkpoint/head_keeper.h"

#include <fmt/format.h>

#include <filesystem>

#include "checkpoint/choice.h"
#include "checkpoint/going_back.h"
#include "cluster/metadata/guarded_run.h"
#include "rpc/cause.h"

namespace epocharray::checkpoint {
namespace {

/// The same for `a/b`, `a/./b` and `a/b/`.
std::string path_to_record(const SharedFolder& folder) {
  return (std::filesystem::path(folder.path()) / "").lexically_normal().parent_path();
}

/// An open head for this job, but for what tells of the run.
Head head_of_job(const Member& member) {
  const Settings& settings = member.context.settings;
  const Store& store = member.state.store();
  const auto dir = std::filesystem::path(settings.data_folder).parent_path().parent_path();
  return {.is_open = true,
          .store = raw(store.id()),
          .epoch = raw(store.committed().epoch),
          .launch = settings.launch,
          .holder = fmt::format("{} with --dir {}", settings.machine, dir.string()),
          .allocation = member.schedule.seams().allocation};
}

/// The command of the run that this job takes checkpoints of.
wire::Command command_of_job(const Member& member) {
  const Settings& settings = member.context.settings;
  return settings.start == Start::visit ? member.state.metadata().run().command()
                                        : purpose_of(settings).command();
}

/// A job that will leave an unfinished run as it is must not tie that run to its own folder.
void check_is_no_guest(const Member& member) {
  const std::string why =
      why_not_to_commit(member.ledger.record(), member.state.metadata(), /*has_saved_phase=*/false);
  if (why.empty()) return;
  throw UsageError(why + ". To only read or search the store, leave out --checkpoint");
}

/// Throws EpochAborted if the generation has ended, since a later one may hold another head.
Task<> note_in_ledger(Member& member, std::string folder, uint64_t head) {
  const auto is_current = [&member](const wire::LedgerRecord& record) {
    return record.generation() == raw(member.peers.stamp().generation) &&
           record.state() == wire::LedgerRecord::RUNNING;
  };
  const LedgerClient::Change change = [&](wire::LedgerRecord& record) {
    if (!is_current(record) || (record.head() == head && record.checkpoint_folder() == folder))
      return false;
    record.set_head(head);
    record.set_checkpoint_folder(folder);
    return true;
  };
  co_await member.ledger.update(change);
  if (!is_current(member.ledger.record())) throw EpochAborted(kGenerationEnded);
}

}  // namespace

Task<Part> HeadKeeper::take(const wire::LedgerRecord& record) {
  const Seams& seams = member_.schedule.seams();
  const bool has_folder = !record.checkpoint_folder().empty();
  const bool is_needed = record.has_job_committed()
                             ? has_folder && record.head() == 0
                             : has_folder || seams.folder != nullptr || seams.source != nullptr;
  if (!is_needed) co_return Part();
  const Member::Decide consulting = [this](Part& all) {
    return unavailable_on_error(consult(all));
  };
  const Member::Decide adding = [this](Part& all) { return unavailable_on_error(add_heads(all)); };
  Part plan, outcome;
  do {
    Part mine;
    mine.set_stops(member_.schedule.has_stopped());
    mine.set_run_going_back(member_.context.settings.checkpoint.run_going_back);
    Task<Part> first = member_.exchange(mine, consulting);
    plan = co_await first;
    if (plan.stops()) {
      member_.schedule.note_stop();  // So nothing is committed, and the head stays closed.
      co_return Part();
    }
    Task<Part> second = member_.exchange({}, adding);
    outcome = co_await second;
  } while (outcome.is_due());
  member_.schedule.has_chosen = !plan.has_manifest();

  if (outcome.folder() == record.checkpoint_folder()) co_return plan;
  wire::LedgerRecord changed = record;
  changed.set_checkpoint_folder(outcome.folder());
  co_await member_.state.copy_ledger(changed);
  Task<Part> third = member_.meet();
  co_await third;
  co_return plan;
}

Task<std::string> HeadKeeper::share_saved_phases() {
  constexpr size_t kPieceBytes = 4 << 20;
  size_t shared_bytes = 0;
  const Member::Decide cut = [&](Part& all) -> Task<> {
    all.set_saved_phases(saved_phases_.substr(shared_bytes, kPieceBytes));
    co_return;
  };
  for (bool is_whole = false; !is_whole;) {
    Task<Part> exchanging = member_.exchange({}, cut);
    const Part piece = co_await exchanging;
    if (!member_.is_root()) saved_phases_ += piece.saved_phases();
    shared_bytes += piece.saved_phases().size();
    is_whole = piece.saved_phases().size() < kPieceBytes;
  }
  co_return std::move(saved_phases_);
}

Task<> HeadKeeper::consult(Part& plan) {
  if (plan.stops()) co_return;
  claims_.clear();
  // The root's own launcher may have been started since the job went back.
  member_.context.settings.checkpoint.run_going_back = plan.run_going_back();
  folder_to_record_ = member_.ledger.record().checkpoint_folder();
  SharedFolder* const given = member_.schedule.seams().folder;
  const bool is_recorded = given != nullptr && path_to_record(*given) == folder_to_record_;
  Head head;
  if (given != nullptr) head = co_await read_last_head(*given);
  if (member_.context.settings.checkpoint.may_go_back &&
      head.has_given_up(member_.ledger.record().store()))
    co_await wait_for_launcher(member_);
  if (is_recorded && head.number == 0) throw UsageError(why_folder_is_gone(folder_to_record_));
  // As with `epocharray checkpoint`, the store stays with the folder that it has.
  const bool is_backup = member_.context.settings.start == Start::visit && head.number == 0;
  // The checkpoints are counted before the choice, so that none which it has missed goes unnoticed.
  if (given != nullptr && !is_backup) {
    const SeriesEnd end = co_await read_end(*given);
    claims_.push_back({given, head, head_of_job(member_), end.next_sequence});
  }
  co_await choose(head, plan);
  if (!claims_.empty() && !is_recorded && !plan.has_manifest()) check_is_no_guest(member_);
  if (member_.context.settings.checkpoint.leaves_folder) folder_to_record_.clear();
  if (!is_recorded && !folder_to_record_.empty()) co_await consult_recorded_folder(head, plan);
  if (given != nullptr && !is_backup) folder_to_record_ = path_to_record(*given);
  for (Claim& each : claims_) co_await name_run(each, plan);
}

Task<> HeadKeeper::choose(const Head& head, Part& plan) {
  const Schedule& schedule = member_.schedule;
  const Manifest store = member_.last_commit();
  if (member_.ledger.record().has_job_committed() || schedule.has_chosen ||
      schedule.restoring == Epoch{store.commit().epoch()}) {
    if (head.number == 0 || head.store == store.store()) co_return;
    throw UsageError(why_outdated(schedule.seams().folder->path(), head));
  }
  plan = co_await choose_start(member_.context, schedule.seams(), head, store,
                               member_.state.metadata());
  saved_phases_ = std::exchange(*plan.mutable_saved_phases(), {});
}

/// For a job whose --checkpoint, if it has one, is not the folder that the store has recorded.
Task<> HeadKeeper::consult_recorded_folder(const Head& given, const Part& plan) {
  const Settings& settings = member_.context.settings;
  recorded_ = member_.schedule.seams().folder_at(folder_to_record_);
  const Manifest store = member_.last_commit();
  const Head head = co_await read_last_head_if_any(*recorded_);
  const bool is_same = head.launch == given.launch && head.epoch == given.epoch;
  if (given.number != 0 && !given.is_implied && (head.number == 0 || is_same))
    co_return;  // The folder has moved.
  if (!plan.has_manifest()) co_await check_is_live(*recorded_, head, store);
  // A store that takes the run to another folder must not leave this one closed.
  const bool takes_run_along =
      head.store == store.store() && !head.is_open && is_of_run(settings, head.run);
  const bool may_change_data = settings.start != Start::visit || settings.drops_arrays;
  if (claims_.empty() ? may_change_data && !plan.has_manifest() : takes_run_along)
    claims_.insert(claims_.begin(), {recorded_.get(), head, head_of_job(member_)});
}

Task<> HeadKeeper::name_run(Claim& claim, const Part& plan) {
  const Settings& settings = member_.context.settings;
  const SeriesEnd end = co_await read_end(*claim.folder);
  const std::optional<Manifest>& last = end.last_sound;
  claim.next.run = claim.last.run;
  claim.next.began_anew = has_begun_anew(claim.last, last);
  const bool is_given = claim.folder == member_.schedule.seams().folder;
  if (settings.start == Start::visit || (!is_given && !is_of_run(settings, claim.last.run)))
    co_return;
  claim.next.run = command_of_job(member_);
  const wire::LedgerRecord& record = member_.ledger.record();
  const uint64_t saved = member_.state.metadata().run().id();
  // Beside an unfinished run the job is either refused, or finds its own place in that run.
  const bool begins =
      record.run() != saved && why_not_to_commit(record, member_.state.metadata()).empty();
  if (plan.has_manifest() ? !plan.resumes() : begins) {
    claim.next.began_anew = true;
  } else if (plan.has_manifest() || (last && run_of(*last).id() == saved)) {
    claim.next.began_anew = false;
  }
}

/// Sets `is_due` if the job must choose again.
Task<> HeadKeeper::add_heads(Part& outcome) {
  uint64_t held = 0;
  for (const Claim& claim : claims_) {
    const Head& last = claim.last;
    const bool is_held = last.is_open && last.number == member_.ledger.record().head() &&
                         last.launch == claim.next.launch && last.epoch == claim.next.epoch &&
                         last.began_anew == claim.next.began_anew;
    held = last.number;
    if (is_held) continue;
    const std::string draft =
        co_await draft_head(*claim.folder, last, claim.next, member_.context.loop.random());
    const bool is_added = co_await add_head(*claim.folder, last, draft);
    if (!is_added) co_return outcome.set_is_due(true);
    ++held;
  }
  SharedFolder* const given = member_.schedule.seams().folder;
  const bool is_given = !claims_.empty() && claims_.back().folder == given;
  if (is_given) {
    // No attempt under an earlier head can publish after this, but one may just have done so.
    co_await remove_unpublished(*given, claims_.back().next_sequence);
    const SeriesEnd end = co_await read_end(*given);
    if (end.next_sequence != claims_.back().next_sequence) co_return outcome.set_is_due(true);
  }
  const bool holds = is_given || (given == nullptr && !folder_to_record_.empty());
  co_await note_in_ledger(member_, folder_to_record_, holds ? held : 0);
  outcome.set_folder(folder_to_record_);
}

Task<Head> check_holds_head(Member& member) {
  SharedFolder& folder = *member.schedule.seams().folder;
  const uint64_t held = member.ledger.record().head();
  Head head = co_await read_last_head(folder);
  if (head.number == 0 && held != 0) {
    const Head before{.number = held - 1};
    Head again = head_of_job(member);
    again.run = command_of_job(member);
    const std::string draft =
        co_await draft_head(folder, before, again, member.context.loop.random());
    co_await add_head(folder, before, draft);
    head = co_await read_last_head(folder);
  }
  if (head.number == held && (held == 0 || head.store == raw(member.state.store().id())))
    co_return head;
  throw UsageError(fmt::format("{} has taken {} over, by head {}, so this job can't add to it",
                               head.holder, folder.path(), head.number));
}

Task<> draft_closed_head(Member& member, std::string& draft) {
  SharedFolder& folder = *member.schedule.seams().folder;
  const Head open = co_await check_holds_head(member);
  const std::optional<Manifest> last = co_await read_last(folder);
  if (!last || last->commit().epoch() != raw(member.state.store().committed().epoch))
    throw DataUnavailable(fmt::format("the checkpoint is gone from {}", folder.path()));
  const Head closed = closed_at(open, *last);
  draft = co_await draft_head(folder, open, closed, member.context.loop.random());
}

/// The ledger comes first, so that a later generation commits nothing under the closed head.
Task<> close_head(Member& member, std::string draft) {
  const Head open{.number = member.ledger.record().head()};
  co_await note_in_ledger(member, member.ledger.record().checkpoint_folder(), 0);
  std::string trouble = "another job has added one";
  try {
    const bool is_added = co_await add_head(*member.schedule.seams().folder, open, draft);
    if (is_added) co_return;
  } catch (const std::system_error& error) {
    trouble = error.what();
  }
  throw EpochAborted("the head of the checkpoints could not be closed: " + trouble);
}

Task<> unavailable_on_error(Task<> step) {
  try {
    co_await step;
  } catch (const std::system_error& error) {
    throw DataUnavailable(error.what());
  }
}

}  // namespace epocharray::checkpoint
