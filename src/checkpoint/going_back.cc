#include "checkpoint/going_back.h"

#include <fmt/format.h>

#include "checkpoint/format/heads.h"
#include "checkpoint/shared_files.h"
#include "rpc/cause.h"

namespace epocharray::checkpoint {
namespace {

constexpr Duration kRoomCheckPeriod = std::chrono::seconds(1);

/// The root's steps.
class Decision {
 public:
  Decision(Member& member, std::string loss)
      : member_(member), folder_(*member.schedule.seams().folder), loss_(std::move(loss)) {}

  /// Sets `stops` if the store is given up already.
  Task<> read_head(Part& plan) {
    Context& context = member_.context;
    std::optional<Time>& since = member_.schedule.blocked_since;
    if (!since) since = context.loop.now();
    // A worker that is cut off must not read the old store beside the new one.
    const Duration wait =
        std::max<Duration>(context.settings.unavailable_timeout,
                           std::chrono::milliseconds(member_.ledger.record().old_lease_ms()));
    co_await sleep(context.loop, std::max(*since + wait - context.loop.now(), Duration()));

    last_head_ = co_await read_last_head(folder_);
    const wire::LedgerRecord& record = member_.ledger.record();
    if (last_head_.has_given_up(record.store())) co_return plan.set_stops(true);
    if (last_head_.store != record.store())
      throw UsageError(fmt::format("the last head of {} is not of this store", folder_.path()));
    const std::optional<Manifest> last = co_await read_last(folder_);
    if (!last || last->commit().epoch() == 0 || run_of(*last).id() != record.run())
      throw UsageError(fmt::format("{} has no checkpoint of this run", folder_.path()));
    co_await check_files_are_there(*last);
    next_head_ = giving_up(last_head_, *last, context.loop.random());
    next_head_.launch = context.settings.launch;
    next_head_.holder = context.settings.machine;
    next_head_.loss.last_epoch = record.commit_epoch() - last->beginnings();
    next_head_.loss.workers = record.members_size();
    for (const wire::Machine& machine : machines_of_members(record))
      next_head_.loss.survivors.push_back(machine.name());
  }

  /// Sets `stops` if it has.
  Task<> give_store_up(Part& outcome) {
    const Generation generation = member_.peers.stamp().generation;
    const auto is_still_blocked = [generation](const wire::LedgerRecord& record) {
      return is_running(record, generation) && record.waiting().empty();
    };
    const LedgerClient::Change let_go = [&](wire::LedgerRecord& record) {
      record.clear_head();
      return is_still_blocked(record);
    };
    const std::string draft =
        co_await draft_head(folder_, last_head_, next_head_, member_.context.loop.random());
    co_await member_.ledger.update(let_go);
    if (!is_still_blocked(member_.ledger.record())) {
      const std::vector<std::string> drafts{draft};
      co_await folder_.remove(drafts);
      throw EpochAborted("a worker has come back just before the job would have gone back");
    }
    const bool is_added = co_await add_head(folder_, last_head_, draft);
    outcome.set_stops(is_added);
    if (is_added) member_.context.log(LogLevel::warning, "the store is given up: " + loss_);
  }

 private:
  /// Without them the old store is all that the operator has.
  Task<> check_files_are_there(const Manifest& last) {
    const Manifest whole = co_await with_whole_files(member_.schedule, last);
    if (whole.files_size() == last.files_size()) co_return;
    throw DataUnavailable(fmt::format("files of the checkpoint {}@{} are missing or damaged",
                                      folder_.path(), shown_epoch(last)));
  }

  Member& member_;
  SharedFolder& folder_;
  const std::string loss_;
  Head last_head_;
  Head next_head_;
};

Task<> noting_refusal(Task<> step, Part& part) {
  try {
    co_await step;
  } catch (const EpochAborted&) {
    throw;
  } catch (const std::runtime_error& error) {
    part.set_error(error.what());
  }
}

}  // namespace

Task<std::string> go_back(Member& member, std::string loss) {
  Decision decision(member, std::move(loss));
  const Member::Decide reading = [&](Part& all) {
    return noting_refusal(decision.read_head(all), all);
  };
  const Member::Decide giving_up = [&](Part& all) {
    return noting_refusal(decision.give_store_up(all), all);
  };
  Part outcome;
  for (int round = 0; !outcome.stops() && outcome.error().empty(); ++round) {
    const Member::Decide& step = round % 2 == 0 ? reading : giving_up;
    Task<Part> exchanging = member.exchange({}, step);
    outcome = co_await exchanging;
  }
  if (outcome.stops()) co_await wait_for_launcher(member);
  co_return outcome.error();
}

Task<> wait_for_launcher(Member& member) {
  Signal never(member.context.loop);
  co_await never.wait();
}

Task<> make_room_to_restore(Member& member, const Manifest& checkpoint) {
  const Seams& seams = member.schedule.seams();
  const uint64_t run = run_of(checkpoint).id();
  const GivenUp given_up = co_await seams.look_at_given_up(run);
  const bool lacks_room = given_up == GivenUp::is_in_the_way;
  Part mine;
  mine.set_is_due(lacks_room);
  const Part all = co_await member.meet(mine);
  if (!all.is_due()) co_return;
  if (member.is_root()) {
    member.context.log(LogLevel::info,
                       "room is short, so the whole checkpoint is read before the old store goes");
  }
  Part plan, found;
  *plan.mutable_files_to_check() = checkpoint.files();
  co_await check_own_share(member, plan, found);
  found = co_await member.meet(found);
  if (!found.damaged_files().empty()) {
    throw DataUnavailable(
        fmt::format("{} of the checkpoint {}@{} is damaged. The old store is kept",
                    found.damaged_files(0), seams.folder->path(), shown_epoch(checkpoint)));
  }
  if (lacks_room) co_await seams.free_given_up(run);
  co_await member.meet(found);
  throw EpochAborted("room was made for the checkpoint");
}

Task<> keep_making_room(Member& member) {
  const Seams& seams = member.schedule.seams();
  const Metadata& metadata = member.state.metadata();
  if (seams.folder == nullptr || metadata.origin().epoch() == 0) co_return;
  for (const uint64_t run = metadata.run().id();;) {
    try {
      const GivenUp given_up = co_await seams.look_at_given_up(run);
      if (given_up == GivenUp::none) co_return;
      if (given_up == GivenUp::is_in_the_way) co_await seams.free_given_up(run);
    } catch (const std::system_error&) {
      // The next look tries again.
    }
    co_await sleep(member.context.loop, kRoomCheckPeriod);
  }
}

}  // namespace epocharray::checkpoint
