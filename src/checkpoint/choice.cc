#include "checkpoint/choice.h"

#include <fmt/format.h>

#include "checkpoint/format/descent.h"
#include "checkpoint/format/location.h"
#include "checkpoint/format/names.h"
#include "checkpoint/format/series.h"
#include "epocharray/errors.hpp"
#include "ledger/record/named_runs.h"
#include "ledger/record/runs.h"
#include "rpc/wire/convert.h"

namespace epocharray::checkpoint {
namespace {

bool goes_on(const Settings& settings) {
  return asks_to_resume(settings.start) || !settings.command.name.empty();
}

/// Whether this very job was running `run` on a store that it has given up. Its inputs are then
/// the run's, whichever options it was started with.
bool is_going_back(const Settings& settings, const wire::Run& run) {
  return run.id() != 0 && run.id() == settings.checkpoint.run_going_back;
}

bool resumes(const Settings& settings, const wire::Run& run) {
  if (is_going_back(settings, run)) return true;
  const std::string& name = settings.command.name;
  if (name == run.command().name()) return asks_to_resume(settings.start);
  const bool is_other_run = !name.empty() && !run.command().name().empty();
  return settings.start != Start::named && asks_to_resume(settings.start) && !is_other_run;
}

/// Otherwise the job goes on with that run, or is one of its earlier ones, or is refused.
bool begins_run(const Settings& settings, const wire::Run& run) {
  if (!asks_to_resume(settings.start)) return !is_going_back(settings, run);
  return !resumes(settings, run) &&
         look_up_run(run, purpose_of(settings).command()).standing == NamedRun::is_new;
}

/// Refuses what a store with this run would refuse, before any time is spent on restoring it.
void check_may_follow(const wire::Run& run, const Settings& settings) {
  wire::LedgerRecord record;
  *record.mutable_saved_run() = run;
  if (is_going_back(settings, run) || has_nothing_to_do(record, settings)) return;
  std::string why = why_refused(record, settings);
  if (why.empty()) why = why_not_taken_up(record, {}, settings);
  *record.mutable_purpose() = purpose_of(settings);
  if (why.empty() && !resumes(settings, run)) why = why_not_to_commit(record);
  if (!why.empty()) throw UsageError(why);
}

/// A program goes on after its last checkpoint, so its run is restored as unfinished unless a
/// launcher has seen that part succeed. Up to release 0.3.0 only named runs got a mark for that,
/// and a mark that is not empty tells of a failure.
Task<> heed_success_mark(SharedFolder& folder, Manifest& manifest) {
  auto snapshot = wire::parse<wire::Snapshot>(manifest.metadata());
  wire::Run& run = *snapshot.mutable_whole_run();
  if (run.state() != wire::Run::FINISHED) co_return;
  const std::unique_ptr<SharedFile> mark = co_await folder.open(success_mark_name(run.id()));
  if (!mark && run.command().name().empty() && !run.needs_success_mark()) co_return;
  run.clear_needs_success_mark();
  if (mark) run.set_has_succeeded(mark->bytes() == 0);
  if (!run.has_succeeded()) run.set_state(wire::Run::UNFINISHED);
  manifest.set_metadata(snapshot.SerializeAsString());
}

/// A run that has just begun has the epoch and the arrays of the one before, but none of its saved
/// phases. `last` is the last checkpoint of its epoch.
Task<> check_names_one_run(SharedFolder& folder, const Manifest& last) {
  std::vector<uint64_t> sequences = co_await list_sequences(folder);
  std::erase_if(sequences, [&](uint64_t each) { return each >= last.sequence(); });
  for (; !sequences.empty() && last.beginnings() != 0; sequences.pop_back()) {
    std::optional<Manifest> other;
    try {
      other = co_await read_manifest(folder, sequences.back());
    } catch (const DataUnavailable&) {
      continue;  // A damaged checkpoint must not keep a sound one from being restored.
    }
    if (!other || other->commit().epoch() == last.commit().epoch()) continue;
    if (shown_epoch(*other) != shown_epoch(last)) co_return;
    throw UsageError(fmt::format(
        "two runs have a checkpoint {0}@{1}. Nothing was changed. For the earlier run, of `{2}`, "
        "give --from {0}@{1}:{3} instead. For the one that began there, of `{4}`, give --from "
        "{0}@{1}:{5}",
        folder.path(), shown_epoch(last), run_of(*other).command().words(), other->sequence(),
        run_of(last).command().words(), last.sequence()));
  }
}

/// Whether the job has said what it means to do with the run of a checkpoint that is ahead.
bool asks_for_checkpoint(const Settings& settings, const Manifest& checkpoint) {
  if (settings.start == Start::visit || is_going_back(settings, run_of(checkpoint))) return true;
  if (settings.ask_after_epoch == UINT64_MAX) return goes_on(settings) || has_start_over(settings);
  return checkpoint.commit().epoch() <= settings.ask_after_epoch;
}

/// A folder belongs to the run that its head names, once that has a checkpoint.
void check_is_own_folder(const Settings& settings, const SharedFolder& folder, const Head& head,
                         const Manifest& last, const wire::Run& of_store) {
  const wire::Command saved = run_of(last).command();
  if (saved.words().empty() || is_of_run(settings, saved) ||
      (!head.run.words().empty() && is_of_run(settings, head.run))) {
    return;
  }
  // An older release let a sweep go on to its next run, which may have no checkpoint yet.
  if (head.is_implied && head.number != 0 && !of_store.command().words().empty() &&
      is_of_run(settings, of_store.command())) {
    return;
  }
  throw UsageError(fmt::format(
      "{0} has the checkpoints of another run, `{1}`{2}. Nothing was changed. To begin this run, "
      "give --checkpoint another folder, and for a new --dir that starts on the other's arrays add "
      "--from {0}{3}",
      folder.path(), saved.words(), saved.name().empty() ? "" : " (--run " + saved.name() + ")",
      saved.name().empty() ? ". If this is that run with a mended command, use --resume-changed"
                           : ""));
}

/// Another store than the head's takes the run on only if the head is closed, or by the operator's
/// word. `is_outdated` says that this store is ahead of a closed head's checkpoint.
void check_may_take_over(const Settings& settings, const Seams& seams, const Head& head,
                         const Manifest& store, bool is_outdated) {
  if (head.store == store.store() || settings.checkpoint.abandoned_head == head.number) return;
  if (head.is_open) throw UsageError(why_head_is_open(seams.folder->path(), head));
  if (is_outdated) throw UsageError(why_outdated(seams.folder->path(), head));
}

/// For a run that has begun again since it saved `run`.
void check_does_not_resume(const Settings& settings, const wire::Run& run) {
  if (settings.start == Start::resume_changed || !resumes(settings, run) ||
      !is_of_run(settings, run.command())) {
    return;
  }
  throw UsageError(fmt::format(
      "there is nothing to resume: this command began a new run, and {} has no checkpoint of that "
      "run. Nothing was changed. Use --start-over, and no --resume, to begin it again on the "
      "arrays of the run before. Use --resume-changed to go on with the run before",
      settings.checkpoint.folder));
}

Part plan_restore(Context& context, const SharedFolder& folder, Manifest manifest, bool is_source,
                  const Metadata& store) {
  const Settings& settings = context.settings;
  if (manifest.commit().epoch() == 0) {
    context.log(LogLevel::warning,
                fmt::format("starting from the beginning: {}@0 has nothing saved", folder.path()));
    return {};
  }
  if (manifest.block_bytes() != store.block_bytes()) {
    throw UsageError(fmt::format(
        "the checkpoint has blocks of {} bytes, and the store of {}. Choose a new --dir, and leave "
        "out --block-size",
        manifest.block_bytes(), store.block_bytes()));
  }
  wire::Run run = run_of(manifest);
  Part plan;
  plan.set_is_from_source(is_source);
  plan.set_resumes(resumes(settings, run));
  auto snapshot = wire::parse<wire::Snapshot>(manifest.metadata());
  const std::string& from = settings.checkpoint.from;
  if (!is_source && !from.empty() && snapshot.origin().from() != from) {
    throw UsageError(fmt::format(
        "{} has the checkpoints of a run that did not start from {}. Nothing was changed. Give "
        "--checkpoint another folder, or leave out --from to go on with that run",
        folder.path(), from));
  }
  if (!is_source && !from.empty() && settings.start != Start::visit && begins_run(settings, run)) {
    throw UsageError(fmt::format(
        "{0} has the checkpoints of another run that has started from {1}. Nothing was changed. To "
        "begin on the arrays of {1}, give --checkpoint another folder. To begin on that run's, "
        "leave out --from",
        folder.path(), from));
  }
  if (is_source && !plan.resumes() && settings.start != Start::visit) run.set_is_inherited(true);
  // None of these hosts has seen its last lines. But `ls` restores a store just as it was.
  if (settings.start != Start::visit) run.clear_has_succeeded();
  check_may_follow(run, settings);
  *snapshot.mutable_whole_run() = run;
  wire::Origin& origin = *snapshot.mutable_origin();
  origin.set_epoch(manifest.commit().epoch());
  *origin.mutable_authors() = manifest.descent().authors();
  // A stopped store may list an author that has committed nothing.
  while (!origin.authors().empty() && origin.authors().rbegin()->first_epoch() > origin.epoch()) {
    origin.mutable_authors()->RemoveLast();
  }
  origin.set_from(from);
  if (is_source) origin.set_from_epoch(shown_epoch(manifest));
  origin.set_branchings(branchings_of(manifest) + (is_source ? 1 : 0));
  origin.set_run(store.ledger().run());
  manifest.set_metadata(snapshot.SerializeAsString());
  context.log(LogLevel::info,
              fmt::format("restoring the checkpoint {}@{}", folder.path(), shown_epoch(manifest)));
  *plan.mutable_manifest() = std::move(manifest);
  return plan;
}

/// The command that made a store with --from may be repeated, to go on with that store.
void check_is_made_from_source(const Settings& settings, uint64_t epoch,
                               const wire::Origin& origin) {
  if (origin.from() == settings.checkpoint.from && (goes_on(settings) || epoch == origin.epoch()))
    return;
  throw UsageError(fmt::format(
      "--from makes a new store, but --dir has one already, at epoch {}. Nothing was changed. "
      "Choose another --dir, or leave out --from to use that store",
      epoch));
}

/// The same text may name another checkpoint by now. A run goes on with the one that it began from,
/// but a new run must not get that in place of the present one. `start` and `metadata` are of the
/// commit that the job is about to run on.
Task<> check_source_is_unchanged(const Settings& settings, const Seams& seams,
                                 const Manifest& start, const Metadata& metadata,
                                 uint64_t own_run) {
  const wire::Origin& origin = metadata.origin();
  const std::string& from = settings.checkpoint.from;
  if (seams.source == nullptr || origin.from() != from || origin.run() == own_run ||
      !begins_run(settings, metadata.run())) {
    co_return;
  }
  const Location location = parse_checkpoint_path(from);
  Manifest source;
  try {
    source = co_await find_manifest(*seams.source, location.epoch, location.sequence);
  } catch (const UsageError&) {
    co_return;  // It was pruned, so the text names no other.
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::no_such_file_or_directory) co_return;
    throw;
  }
  const uint64_t epoch =
      origin.from_epoch() != 0 ? origin.from_epoch() : location.epoch.value_or(origin.epoch());
  source.set_branchings(branchings_of(start));  // Only the commit is in question here.
  if (shown_epoch(source) == epoch && descends_from(start, source)) co_return;
  throw UsageError(fmt::format(
      "--from {} now names a checkpoint of epoch {}, but this store was made from another one, of "
      "epoch {}. Nothing was changed. Choose another --dir{}, or leave out --from to use that "
      "store",
      from, shown_epoch(source), epoch, seams.folder != nullptr ? " and --checkpoint" : ""));
}

std::string take_saved_phases(Manifest& manifest) {
  const std::string whole = std::move(*manifest.mutable_metadata());
  const SplitSnapshot split(whole);
  manifest.set_metadata(split.rest);
  return std::string(split.saved_phases);
}

/// For a store that is behind the last checkpoint of --checkpoint.
Task<Part> restore_last(Context& context, const Seams& seams, const Head& head, Manifest last,
                        const Manifest& store, const Metadata& metadata) {
  const Settings& settings = context.settings;
  std::string saved_phases = take_saved_phases(last);
  const Metadata saved(last.block_bytes(), last.metadata());
  co_await check_source_is_unchanged(settings, seams, last, saved, metadata.ledger().run());
  co_await heed_success_mark(*seams.folder, last);
  if (!asks_for_checkpoint(settings, last)) {
    throw UsageError(fmt::format(
        "{} has a checkpoint of `{}` at epoch {}, and the store is only at epoch {}. Nothing was "
        "changed. Add --resume to go on from that checkpoint, or --start-over to begin again on "
        "its arrays, or give --checkpoint another folder",
        seams.folder->path(), run_of(last).command().words(), shown_epoch(last),
        shown_epoch(store)));
  }
  check_may_take_over(settings, seams, head, store, /*is_outdated=*/false);
  if (has_begun_anew(head, last)) check_does_not_resume(settings, run_of(last));
  Part plan = plan_restore(context, *seams.folder, std::move(last), false, metadata);
  plan.set_saved_phases(std::move(saved_phases));
  co_return plan;
}

Task<Part> restore_source(Context& context, const Seams& seams, bool has_begun_anew,
                          const Metadata& metadata) {
  const Settings& settings = context.settings;
  const Location location = parse_checkpoint_path(settings.checkpoint.from);
  Manifest source = co_await find_manifest(*seams.source, location.epoch, location.sequence);
  if (location.epoch && !location.sequence && (goes_on(settings) || settings.start == Start::visit))
    co_await check_names_one_run(*seams.source, source);
  std::string saved_phases = take_saved_phases(source);
  co_await heed_success_mark(*seams.source, source);
  if (has_begun_anew) check_does_not_resume(settings, run_of(source));
  Part plan = plan_restore(context, *seams.source, std::move(source), true, metadata);
  plan.set_saved_phases(std::move(saved_phases));
  co_return plan;
}

}  // namespace

bool is_of_run(const Settings& settings, const wire::Command& run) {
  const std::string& name = settings.command.name;
  if (settings.start == Start::visit) return true;
  if (!name.empty() && !run.name().empty()) return name == run.name();
  return settings.start == Start::resume_changed || may_resume(run, purpose_of(settings).command());
}

Task<Part> choose_start(Context& context, const Seams& seams, const Head& head,
                        const Manifest& store, const Metadata& metadata) {
  const Settings& settings = context.settings;
  const uint64_t epoch = store.commit().epoch();
  const uint64_t own_run = metadata.ledger().run();
  std::optional<Manifest> last;
  if (seams.folder != nullptr) last = co_await read_last(*seams.folder);
  if (last) {
    const bool is_behind = !descends_from(store, *last);
    if (is_behind && !descends_from(*last, store))
      throw UsageError(why_diverged(*seams.folder, *last, store));
    check_is_own_folder(settings, *seams.folder, head, *last,
                        is_behind ? wire::Run() : metadata.run());
    if (is_behind)
      co_return co_await restore_last(context, seams, head, std::move(*last), store, metadata);
    // A visit may have restored it.
    const wire::Run run = run_of(*last);
    if (has_begun_anew(head, last) && run.id() == own_run && run.state() == wire::Run::FINISHED)
      check_does_not_resume(settings, run);
  }
  check_may_take_over(settings, seams, head, store, !is_live(head, last, store));
  if (seams.source != nullptr && epoch == 0)
    co_return co_await restore_source(context, seams, has_begun_anew(head, last), metadata);
  if (seams.source != nullptr) check_is_made_from_source(settings, epoch, metadata.origin());
  co_await check_source_is_unchanged(settings, seams, store, metadata, own_run);
  if (epoch != 0) {
    context.log(LogLevel::info,
                fmt::format("going on from the store, at epoch {}, and not from a checkpoint",
                            shown_epoch(store)));
  } else if (goes_on(settings)) {
    context.log(
        LogLevel::warning,
        fmt::format("starting from the beginning: neither the store nor {} has anything saved",
                    settings.checkpoint.folder));
  }
  co_return Part();
}

Task<bool> is_outdone(SharedFolder* folder, uint64_t epoch, std::optional<Manifest> store) {
  if (folder == nullptr) co_return false;
  const std::optional<Manifest> last = co_await read_last(*folder);
  if (!last) co_return false;
  co_return store ? !descends_from(*store, *last) : epoch < last->commit().epoch();
}

Task<bool> has_unfinished_run(SharedFolder& folder, std::string name) {
  std::optional<Manifest> last = co_await read_last(folder);
  if (!last) co_return false;
  co_await heed_success_mark(folder, *last);
  const auto is_it = [&](const auto& run) {
    return run.command().name() == name && run.state() != wire::Run::FINISHED;
  };
  const wire::Run run = run_of(*last);
  co_return is_it(run) || std::ranges::any_of(run.earlier(), is_it);
}

std::string why_diverged(const SharedFolder& folder, const Manifest& checkpoint,
                         const Manifest& store) {
  return fmt::format(
      "the checkpoint {}@{}, of `{}`, is not in the history of this store, which is at epoch {}. "
      "It is another job's, or the two have diverged, as they do by --from. Nothing was changed. "
      "To go on with the store, give --checkpoint another folder, or `none` if it has used this "
      "one. To go on from the checkpoint, give --dir a new folder",
      folder.path(), shown_epoch(checkpoint), run_of(checkpoint).command().words(),
      shown_epoch(store));
}

}  // namespace epocharray::checkpoint
