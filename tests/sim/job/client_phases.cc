// The Client's phases and syncs. As in api/client.cc, every decision is the product's Replay's.
#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "sim/job/client.h"

namespace epocharray::sim {
namespace {

constexpr char kChecksum[] = "checksum";
constexpr char kLoopState[] = "state";
constexpr char kAttribute[] = "attribute";

/// The others have finished the program without this worker.
struct JobSucceeded {};

bool are_same(const Arrays& a, const Arrays& b) {
  return std::ranges::equal(a, b, [](const auto& x, const auto& y) {
    return x.second.SerializeAsString() == y.second.SerializeAsString();
  });
}

bool is_catalogue_of(const Commit& commit, const Catalogue& catalogue) {
  return are_same(catalogue.arrays(), commit.arrays) &&
         catalogue.attribute(kAttribute) == commit.attribute;
}

/// Of the contributions, which are random, so that it tells one commit from another.
std::optional<int64_t> sum_in(const wire::Outcome& outcome) {
  if (outcome.reductions().empty() || outcome.reductions(0).integers().empty()) return std::nullopt;
  return outcome.reductions(0).integers(0);
}

}  // namespace

std::string gathered(const wire::Outcome& outcome, std::string_view name) {
  std::string bytes;
  for (const wire::Reduction& reduction : outcome.reductions()) {
    if (reduction.name() != name) continue;
    for (const wire::Reduction::Part& part : reduction.parts()) bytes += part.bytes();
  }
  return bytes;
}

Task<> Client::run(Body program, OnError on_error) {
  on_error_ = std::move(on_error);
  try {
    co_await recover();
    replay_.emplace(rank_info_.run, worker_.metadata(), [](const Catalogue&) {});
    co_await program();
  } catch (const JobSucceeded&) {
    count("sim.workers_retired");
  } catch (const Overtaken&) {
    throw JobFailed("no loop took the state that had overtaken it");
  }
}

// ---- Recovering

Task<> Client::recover() {
  for (;;) {
    try {
      const Worker::RankInfo rank_info = co_await worker_.recover();
      co_return begin_attempt(rank_info);
    } catch (const Error& error) {
      if (worker_.job_succeeded()) throw JobSucceeded();
      on_error_(error);
    }
    co_await sleep(loop(), context_.settings.failure_timeout / 2);
  }
}

void Client::begin_attempt(const Worker::RankInfo& rank_info) {
  if (rank_info.stamp.epoch < rank_info_.stamp.epoch) report_.fail("saved: a worker went back");
  rank_info_ = rank_info;
  if (uncommitted_ && uncommitted_->stamp == rank_info_.stamp) return;
  uncommitted_ =
      &oracle_.begin(worker_.metadata().ledger().incarnation().id(), rank_info_.stamp, name());
  check_metadata();
}

/// Returns false after an error. The public API gives up after one that is not worth a retry, and
/// someone resumes the job. Here the program does that itself, a little later.
Task<bool> Client::try_attempt(const Body& body) {
  Cause failure;
  try {
    contribution_.Clear();
    worker_.throw_missed_failure();
    for (const wire::Edit& creation : replay_->deferred()) {
      co_await edit(creation.kind(), creation.array());
    }
    check_is_at_open_epoch();
    co_await body();
    co_return true;
  } catch (const Error& error) {
    if (worker_.job_succeeded()) throw JobSucceeded();
    on_error_(error);
    failure = Cause{error.kind(), error.what()};
  }
  replay_->roll_back();
  if (failure.kind != ErrorKind::fenced) oracle_.aborted(*uncommitted_);
  if (failure.worth_retrying()) co_return false;
  co_await worker_.abort(failure);
  co_await sleep(loop(), context_.settings.failure_timeout / 2);
  co_return false;
}

// ---- Phases

Task<wire::Outcome> Client::phase(std::string name, Body body) {
  wire::Outcome outcome;
  const Body body_and_sync = [&]() -> Task<> {
    co_await body();
    outcome = co_await save_phase(name);
  };
  for (bool has_tried = false;; has_tried = true) {
    if (has_tried || !hears_of_every_abort_) co_await recover();
    if (std::optional<wire::Outcome> saved = replay_->skip_if_saved(name, worker_.metadata())) {
      count(has_tried ? "sim.phases_saved_despite_an_error" : "sim.phases_replayed");
      pass(*saved);
      co_return *saved;
    }
    const bool has_committed = co_await try_attempt(body_and_sync);
    if (has_committed) co_return outcome;
  }
}

Task<wire::Outcome> Client::save_phase(std::string name) {
  release_leftovers();
  uncommitted_->contribution = static_cast<int64_t>(random_.below(1'000'000));
  wire::Outcome contribution;
  *contribution.mutable_step() = replay_->step(name);
  uncommitted_->place = {context_.settings.command.digest, rank_info_.run,
                         contribution.step().ordinal()};
  wire::Reduction& sum = *contribution.add_reductions();
  sum.set_name(kChecksum);  // Reductions go in the order of their names, and this is the first.
  sum.add_integers(*uncommitted_->contribution);
  contribution.MergeFrom(std::exchange(contribution_, {}));
  // An owner sees the sums as it applies them, and no item may read an array that accumulates.
  const bool overlaps = reads_during_syncs_ && accumulating_in_ != uncommitted_ &&
                        !arrays().empty() && random_.percent(30);
  Task<wire::Outcome> sync =
      overlaps ? sync_beside_reads(std::move(contribution)) : worker_.sync(std::move(contribution));
  const wire::Outcome outcome = co_await sync;

  if (!oracle_.has_committed(*uncommitted_)) {
    report_.fail("saved: a sync returned to " + uncommitted_->worker + " without a commit");
    throw JobFailed(report_.failure);
  }
  count("sim.syncs_returned");
  rank_info_.stamp.epoch = next(rank_info_.stamp.epoch);
  uncommitted_ = &oracle_.begin(uncommitted_->incarnation, rank_info_.stamp, this->name());
  replay_->committed(outcome);
  pass(outcome);
  co_return outcome;
}

Task<> Client::leave(Body body) {
  const Body body_and_barrier = [&]() -> Task<> {
    co_await body();
    release_leftovers();
    co_await worker_.leave();
  };
  for (bool has_tried = false;; has_tried = true) {
    if (has_tried || !hears_of_every_abort_) co_await recover();
    const bool has_left = co_await try_attempt(body_and_barrier);
    if (has_left) co_return;
  }
}

void Client::gather(std::string_view name, std::string_view bytes) {
  wire::Reduction& reduction = *contribution_.add_reductions();
  reduction.set_name(std::string(name));
  reduction.set_kind(wire::Reduction::GATHER);
  reduction.add_parts()->set_bytes(std::string(bytes));
}

void Client::set_attribute(std::string value) {
  wire::Attribute& attribute = *contribution_.add_attributes();
  attribute.set_name(kAttribute);
  attribute.set_value(value);
  uncommitted_->attribute = std::move(value);
}

void Client::create_with_next_phase(wire::Array array) {
  wire::Edit creation;
  creation.set_kind(wire::Edit::CREATE);
  *creation.mutable_array() = std::move(array);
  replay_->defer(creation);
  count("sim.creations_deferred");
}

// ---- Loops of phases

Task<> Client::loop_of_phases(std::string name, uint64_t iterations, Body step) {
  const Replay::Loop loop = replay_->enter_loop(name);
  const Finally exit([this] { replay_->exit_loop(); });
  const uint64_t first_phase = position_.phases;
  for (uint64_t done = 0; done <= iterations;) {
    const LoopState state = co_await iterate(loop, first_phase, done, step);
    position_ = {state.position.phases + 1, state.position.digest};
    check_position();
    done = state.iterations + 1;
  }
}

/// Iteration 0 only saves the state on entry. Returns this iteration's state, or a later one.
Task<Client::LoopState> Client::iterate(const Replay::Loop& loop, uint64_t first_phase,
                                        uint64_t iteration, const Body& step) {
  const Body save_state = [&]() -> Task<> {
    const LoopState state{position_, iteration};
    if (rank_info_.rank == 0)
      gather(kLoopState, {reinterpret_cast<const char*>(&state), sizeof state});
    loop.mark(contribution_);
    uncommitted_->first_phase_of_loop = first_phase;
    co_return;
  };
  std::optional<wire::Outcome> saved;
  try {
    if (iteration > 0) co_await step();
    saved = co_await phase(loop.phase_name, save_state);
  } catch (const Overtaken&) {
    saved = replay_->skip_to_saved_state(loop);
    if (!saved) {
      count("sim.inner_loops_unwound");
      throw;
    }
    count(iteration == 0 ? "sim.loops_resumed" : "sim.loops_overtaken_in_an_iteration");
  }
  const std::string bytes = gathered(*saved, kLoopState);
  LoopState state;
  if (bytes.size() != sizeof state) throw JobFailed("a loop got no state back");
  std::memcpy(&state, bytes.data(), sizeof state);
  co_return state;
}

// ---- What the oracle says of all that

/// A loop's phase leaves the position to the saved state.
void Client::pass(const wire::Outcome& outcome) {
  if (outcome.step().has_loop()) return;
  position_ = {position_.phases + 1, digest_after(position_.digest, sum_in(outcome).value_or(-1))};
  check_position();
}

/// However the program has got here, it must know what one that ran every phase itself would.
void Client::check_position() {
  if (position_.phases > raw(rank_info_.stamp.epoch)) {
    return report_.fail("replay: " + name() + " has skipped a phase that was never saved");
  }
  const Commit& commit = oracle_.commit_at(Epoch{position_.phases});
  if (position_.digest != commit.digest) {
    report_.fail(
        fmt::format("replay: {} has wrong results after {} phases", name(), position_.phases));
  } else if (!is_catalogue_of(commit, catalogue())) {
    report_.fail(
        fmt::format("replay: {} has a wrong catalogue after {} phases", name(), position_.phases));
  }
}

void Client::check_is_at_open_epoch() {
  if (position_.phases != raw(rank_info_.stamp.epoch)) {
    report_.fail(fmt::format("replay: {} runs phase {} in epoch {}", name(), position_.phases,
                             raw(rank_info_.stamp.epoch)));
  } else if (!are_same(catalogue().arrays(), uncommitted_->arrays)) {
    report_.fail("replay: " + name() + " begins an attempt with a wrong catalogue");
  }
}

void Client::check_no_items_left() {
  if (report_.failed() || oracle_.commit_at(Epoch{position_.phases}).items_left.empty()) return;
  report_.fail("replay: " + name() + " has left a long loop before all of its items had run");
}

/// What a replay would get at every ordinal, whether or not one comes.
void Client::check_metadata() {
  const Metadata& metadata = worker_.metadata();
  if (!are_same(metadata.catalogue().arrays(), uncommitted_->arrays)) {
    report_.fail("snapshot: " + name() + " has a wrong catalogue");
  }
  const uint64_t saved = metadata.phases_saved_by(rank_info_.run);
  if (saved != raw(uncommitted_->stamp.epoch)) {
    return report_.fail("saved: " + name() + " would replay the wrong phases");
  }
  for (uint64_t phase = 0; phase < saved; ++phase) {
    const wire::Outcome outcome = metadata.saved_phase(phase);
    const uint64_t last = oracle_.phase_in_place_of(phase, saved);
    const Commit& commit = oracle_.commit_at(Epoch{last + 1});
    const wire::LoopMark& loop = outcome.step().loop();
    if (sum_in(outcome) != commit.sum) {
      report_.fail(fmt::format("saved: {} has wrong results for phase {}", name(), phase));
    } else if (outcome.step().has_loop() &&
               (loop.last_ordinal() != last ||
                !is_catalogue_of(commit, Catalogue(loop.catalogue())))) {
      report_.fail("saved: " + name() + " would enter a loop at the wrong place");
    }
  }
}

}  // namespace epocharray::sim
