#include "monitoring/recorder/recorder.h"

#include <cmath>
#include <utility>

#include "ledger/record/drains.h"
#include "monitoring/recorder/accounts.h"
#include "monitoring/recorder/slowness.h"
#include "monitoring/status/history.h"
#include "recovery/margin.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using monitoring::Stage;
using monitoring::Use;

constexpr size_t kMaxNameBytes = 100;
constexpr size_t kMaxCauseBytes = 500;
/// A block that was asked for once is not hot.
constexpr uint32_t kLeastHotRequests = 2;
/// The kernel counts in ticks of 10 ms, so quick syncs leave their usage to a later one.
constexpr Duration kLeastUsagePeriod = 50ms;

}  // namespace

using namespace std::chrono_literals;
using monitoring::CheckoutSlice;

void CheckoutMeter::add_wait(Duration time) {
  waits_[CheckoutSlice::bin_of(time / 1.0s)].fetch_add(1, std::memory_order_relaxed);
}

void CheckoutMeter::add_interrupted(Duration time) {
  ++latest_.interrupted;
  latest_.longest_interrupted_s = std::max<double>(latest_.longest_interrupted_s, time / 1.0s);
}

void CheckoutMeter::sample(uint64_t hits) {
  CheckoutSlice slice = std::exchange(latest_, {});
  slice.unix_s = static_cast<int64_t>(monitoring::unix_seconds());
  for (int bin = 0; bin < CheckoutSlice::kBins; ++bin) {
    if (waits_[bin].load(std::memory_order_relaxed) != 0) {
      slice.waits[bin] = waits_[bin].exchange(0);
    }
  }
  slice.checkouts = slice.waited() + std::exchange(prompt_, 0) + hits - std::exchange(hits_, hits);
  times_.add(slice);
}

Recorder::Recorder(Context& context) : context_(context), epoch_began_{context.loop.now()} {
  state_.name = context.settings.name;
  state_.disk_quota_bytes = context.settings.disk_bytes;
}

monitoring::Traffic Recorder::traffic() const {
  if (!worker_->is_open()) return {};
  const Counters& counters = context_.counters;
  return {worker_->memory().cache.counters().hits + counters[Counter::read_hits_on_loop],
          counters[Counter::read_misses], counters[Counter::disk_bytes_read],
          counters[Counter::disk_bytes_written],
          counters[Counter::bytes_fetched] + counters[Counter::part_bytes_fetched]};
}

Recorder::Reading Recorder::read() const {
  Reading reading{context_.loop.now(), {}, traffic()};
  std::ranges::copy(waited_ns_, reading.waited_ns.begin());
  std::ranges::copy(small_calls_, reading.small_calls.begin());
  std::ranges::copy(small_call_ns_, reading.small_call_ns.begin());
  reading.waited_ns[static_cast<size_t>(Use::claims)] = context_.counters[Counter::claim_wait_ns];
  return reading;
}

void Recorder::sample_checkouts() {
  if (worker_->is_open()) checkouts_.sample(worker_->memory().cache.counters().hits);
}

void Recorder::sample_usage() {
  usage_sampled_at_ = context_.loop.now();
  const GenerationState* generation_state = worker_->generation_state();
  if (generation_state != nullptr ? reports_for_host(*generation_state)
                                  : last_host_reading_.has_value()) {
    const monitoring::HostUsage reading = monitoring::HostUsage::of_host();
    host_usage_ += reading - last_host_reading_.value_or(reading);
    last_host_reading_ = reading;
  } else {
    last_host_reading_.reset();
  }
  usage_ = monitoring::HostUsage::of_process();
  usage_ += host_usage_;
}

std::map<std::string, uint64_t> Recorder::counters() {
  std::map<std::string, uint64_t> counters = context_.counters.by_name();
  sample_usage();
  for (size_t field = 0; field < monitoring::HostUsage::kFields; ++field) {
    counters[monitoring::HostUsage::kFieldNames[field]] = usage_.values[field];
  }
  for (const Use use : {Use::reads, Use::writes, Use::others, Use::sync}) {
    const auto index = static_cast<size_t>(use);
    counters[std::string("waited_for_") + monitoring::kUseNames[index] + "_us"] =
        waited_ns_[index] / 1000;
  }
  const bool is_open = worker_->is_open();
  const Cache::Counters cache = is_open ? worker_->memory().cache.counters() : Cache::Counters();
  counters["read_hits"] = cache.hits + counters.extract("read_hits_on_loop").mapped();
  counters["evictions"] = cache.evictions;
  counters["prefetches_evicted_unused"] = cache.prefetches_evicted_unused;
  counters["disk_bytes"] = is_open ? worker_->durable_state().store().allocated_bytes() : 0;
  counters["unused_disk_bytes"] = is_open ? worker_->durable_state().store().unused_bytes() : 0;
  return counters;
}

// ---- The program's progress

void Recorder::begin(std::string_view phase) {
  // No attempt begins if the generation has been aborted again already, or a sync is under way.
  if (worker_->attempt() == nullptr) return;
  note_phase(std::string(phase.substr(0, kMaxNameBytes)));
  note_rank_info(*worker_->generation_state());
  // Otherwise the epoch's time has been running since the last commit.
  const bool starts_afresh = !has_begun_ || recovery_;
  if (!has_begun_) {
    sample_usage();
    committed_usage_ = usage_;
  }
  has_begun_ = true;
  ran_out_at_.reset();
  works_through_sync_ = false;
  if (recovery_) end_recovery();
  if (starts_afresh) epoch_began_ = read();
}

void Recorder::set_progress(std::string_view words, double done, double total) {
  state_.run.words = words.substr(0, kMaxNameBytes);
  if (!std::isfinite(done + total)) return;
  pace_.note(context_.loop.now(), done, total, std::exchange(has_committed_since_progress_, false));
}

/// A phase's time runs on through all its parts, but leaves out the attempts that were aborted.
void Recorder::note_phase(std::string name) {
  const monitoring::PhaseName next(name);
  const bool is_continued = std::exchange(is_continued_, false) && name == state_.phase;
  if ((next.part == 1 && !is_continued) ||
      next.whole != monitoring::PhaseName(state_.phase).whole) {
    phase_began_ = context_.loop.now();
  } else if (recovery_) {
    phase_began_ += context_.loop.now() - epoch_began_.at;
  }
  state_.phase = std::move(name);
}

/// Reports the abort once more, now that its cost is known.
void Recorder::end_recovery() {
  const Time now = context_.loop.now();
  monitoring::Abort& abort = recovery_->latest_abort;
  abort.lost_s = (now - epoch_began_.at) / 1.0s;
  abort.recovery_s = (now - recovery_->began_at) / 1.0s;
  lost_s_ += abort.lost_s;
  news_.add(abort);
  recovery_.reset();
}

void Recorder::committed(Epoch epoch) {
  const Reading now = read();
  if (sync_.job_account) {
    monitoring::Account account = split_time(*sync_.job_account, (now.at - epoch_began_.at) / 1.0s);
    account.phase = monitoring::PhaseName(state_.phase).whole;
    account[Use::lost] = lost_s_;
    news_.add(account);
    news_.add(sync_.stragglers_and_hot_blocks);
    news_.checkouts.add(checkouts_in(*sync_.job_account));
  }
  state_.epoch = raw(epoch);
  has_committed_since_progress_ = true;
  committed_usage_ = sync_.usage;
  sync_.job_account.reset();
  checkouts_.clear();
  lost_s_ = 0;
  ran_out_at_.reset();
  works_through_sync_ = false;
  epoch_began_ = now;
  // Peers that have left the sync earlier may have sent writes of the next epoch already.
  epoch_began_.traffic = sync_.traffic;
}

void Recorder::aborted(Generation ended, const std::string& cause) {
  machine_waits_.clear();
  if (!recovery_) recovery_ = Recovery{context_.loop.now()};
  recovery_->latest_abort = {raw(ended), monitoring::unix_seconds(),
                             monitoring::PhaseName(state_.phase).whole,
                             cause.substr(0, kMaxCauseBytes)};
  news_.add(recovery_->latest_abort);
}

// ---- The sync

void Recorder::sync_called() {
  sync_.called_at = context_.loop.now();
  sync_.stage = Stage::draining;
  sync_.job_account.reset();
}

void Recorder::drained() {
  sync_.drained_at = context_.loop.now();
  sync_.stage = Stage::drained;
  note_rank_info(*worker_->generation_state());  // After the last drain it may be gone.
}

void Recorder::all_drained() {
  sync_.all_drained_at = context_.loop.now();
  sync_.stage = Stage::preparing;
}

wire::Account Recorder::own_account() {
  sync_.stage = Stage::prepared;
  const Reading now = read();
  const auto waited_us = [&](Use use) {
    const auto index = static_cast<size_t>(use);
    return (now.waited_ns[index] - epoch_began_.waited_ns[index]) / 1000 /
           context_.settings.threads;
  };
  const monitoring::Traffic traffic = now.traffic - epoch_began_.traffic;
  sync_.traffic = now.traffic;
  wire::Account account;
  account.set_workers(1);
  const Time stopped_at = works_through_sync_ ? now.at : ran_out_at_.value_or(sync_.called_at);
  const Duration draining = works_through_sync_ ? Duration() : sync_.drained_at - sync_.called_at;
  account.set_working_us((stopped_at - epoch_began_.at) / 1us);
  account.set_ready_us(account.working_us() + draining / 1us);
  account.set_slowest_ready_us(account.ready_us());
  account.set_slowest(raw(worker_->generation_state()->self()));
  account.set_preparing_us((now.at - sync_.all_drained_at) / 1us);
  account.set_slowest_preparing_us(account.preparing_us());
  account.set_slowest_to_prepare(account.slowest());
  set_awaited(account, worker_->generation_state()->machine_waits().since(machine_waits_));
  account.set_reads_us(waited_us(Use::reads));
  account.set_claims_us(waited_us(Use::claims));
  // The waits for writes include those for claims.
  account.set_writes_us(std::max(waited_us(Use::writes), account.claims_us()) -
                        account.claims_us());
  account.set_stealing_us(waited_us(Use::others));
  account.set_hits(traffic.hits);
  account.set_misses(traffic.misses);
  account.set_disk_read_bytes(traffic.disk_read_bytes);
  account.set_disk_written_bytes(traffic.disk_written_bytes);
  account.set_fetched_bytes(traffic.fetched_bytes);
  for (size_t kind = 0; kind < 2 && now.small_calls != epoch_began_.small_calls; ++kind) {
    wire::Account::SmallCalls& calls = *account.add_small_calls();
    calls.set_count(now.small_calls[kind] - epoch_began_.small_calls[kind]);
    calls.set_us((now.small_call_ns[kind] - epoch_began_.small_call_ns[kind]) / 1000 /
                 context_.settings.threads);
  }
  if (now.at - usage_sampled_at_ >= kLeastUsagePeriod) sample_usage();
  sync_.usage = usage_;
  if (usage_.values != committed_usage_.values) set_usage(account, usage_ - committed_usage_);
  sample_checkouts();
  set_checkouts(account, checkouts_.times());
  const HotBlocks::Hottest hottest = worker_->generation_state()->attempt()->hottest_block();
  if (hottest.requests != 0) {
    wire::Account::HotBlock& block = *account.add_hot_blocks();
    block.set_block(raw(hottest.block));
    block.set_requests(hottest.requests);
  }
  // A worker that learns of the commit only from the ledger never receives the job's sum. In that
  // case its own account stands in for the sum.
  all_prepared(account);
  return account;
}

void Recorder::add(wire::Account& into, const wire::Account& other) { add_account(into, other); }

/// Every worker receives the job's whole account, so only the first worker on each host reports it
/// to the launcher.
bool Recorder::reports_for_host(const GenerationState& generation_state) const {
  const Roster& roster = generation_state.roster();
  const int rank = roster.rank_of(generation_state.self());
  const bool machines_are_hosts = context_.settings.ledger_folder.empty();
  return rank == 0 || (machines_are_hosts && !roster.same_machine(generation_state.self(),
                                                                  roster.members()[rank - 1].id));
}

/// Names are looked up now, since the commit may drop the array or end the generation.
void Recorder::all_prepared(const wire::Account& all) {
  const GenerationState& generation_state = *worker_->generation_state();
  if (!reports_for_host(generation_state)) return;
  sync_.job_account = all;
  sync_.stragglers_and_hot_blocks = {};
  const WorkerId slowest{static_cast<uint16_t>(all.slowest())};
  if (all.workers() > 1 && generation_state.roster().contains(slowest)) {
    sync_.stragglers_and_hot_blocks.add(
        monitoring::Straggler{generation_state.roster().name(slowest), 1, delay_s(all),
                              generation_state.roster().machine_name(slowest)});
    const Roster& roster = generation_state.roster();
    for (const auto& [machine, seconds] : delays_by_machine(all, roster)) {
      const bool is_last = machine == roster.member(slowest).machine;
      const WorkerId worker = is_last ? slowest : roster.members_on(machine).front().id;
      sync_.stragglers_and_hot_blocks.slow_machines.push_back(
          {roster.name(worker), is_last, seconds, roster.machine_name(worker)});
    }
  }
  const Metadata& metadata = worker_->durable_state().metadata();
  for (const wire::Account::HotBlock& hot : all.hot_blocks()) {
    if (hot.requests() < kLeastHotRequests) continue;
    const BlockId block{hot.block()};
    sync_.stragglers_and_hot_blocks.add(monitoring::HotBlock{
        describe_blocks(metadata.catalogue(), metadata.block_bytes(), block, next(block)),
        monitoring::PhaseName(state_.phase).whole, hot.requests()});
  }
}

// ---- Updates

Stage Recorder::stage() const {
  const GenerationState* generation_state = worker_->generation_state();
  // The last barrier ends the generation as an abort would, a little before the program hears of
  // it. That must not show as a recovery.
  if (has_left_ || worker_->job_succeeded() ||
      (generation_state != nullptr && generation_state->job_ended())) {
    return Stage::left;
  }
  if (generation_state == nullptr || generation_state->attempt() == nullptr ||
      generation_state->abort_cause()) {
    return has_begun_ ? Stage::recovering : Stage::starting;
  }
  if (generation_state->is_syncing()) return sync_.stage;
  return ran_out_at_ ? Stage::drained : Stage::computing;
}

void Recorder::note_rank_info(const GenerationState& generation_state) {
  state_.rank = generation_state.roster().rank_of(generation_state.self());
  state_.members = generation_state.roster().size();
  state_.machines = generation_state.roster().machines();
  // Only a generation's first commit changes the machines that its quorums are counted on.
  const wire::LedgerRecord& record = worker_->ledger_record();
  const uint64_t epoch = raw(generation_state.stamp().epoch);
  const std::pair now(record.generation(), epoch > record.commit_epoch() ||
                                               record.commit_generation() == record.generation());
  if (is_running(record, generation_state.stamp().generation) &&
      std::exchange(margin_found_at_, now) != now)
    state_.survives = margin_of(record, epoch);
  state_.generation = raw(generation_state.stamp().generation);
  state_.epoch = raw(generation_state.stamp().epoch);
  state_.derived_arrays = static_cast<int>(worker_->metadata().catalogue().derived().size());
  state_.copies = generation_state.fewest_copies().value_or(state_.copies);
  if (generation_state.fewest_copies()) state_.awaits_repairs = generation_state.awaits_repairs();
}

monitoring::Update Recorder::take_update() {
  const GenerationState* generation_state = worker_->generation_state();
  if (generation_state != nullptr) note_rank_info(*generation_state);
  if (worker_->job_succeeded() && context_.settings.leaves_two_copies)
    state_.awaits_repairs = false;
  sample_checkouts();
  monitoring::WorkerState state = state_;
  state.stage = stage();
  // A blocked generation has counted the copies, and an error of the program's loses none.
  const bool is_blocked = generation_state != nullptr && !generation_state->obstacle().empty();
  state.is_count_stale = state.stage <= Stage::recovering && !is_blocked && !worker_->has_failure();
  state.traffic = traffic();
  state.sick_machines = sick_machines_in(worker_->slow_machines());
  state.total_waits = total_waits_in(worker_->slow_machines());
  state.drained_machines = drained_for_good(worker_->ledger_record());
  state.counters = counters();
  state.run.fraction_done = pace_.fraction_done();
  state.run.seconds_left = pace_.seconds_left(context_.loop.now()).value_or(-1);
  if (has_begun_) state.phase_s = (context_.loop.now() - phase_began_) / 1.0s;
  if (state.stage <= Stage::recovering) {
    if (const std::optional<Cause> obstacle = worker_->obstacle()) {
      state.trouble = obstacle->message.substr(0, kMaxCauseBytes);
    } else if (recovery_) {
      state.trouble = recovery_->latest_abort.cause;
    }
  } else if (state.stage != Stage::left) {
    const WorkQueue::Progress loop = generation_state->attempt()->progress();
    state.items_done = loop.done;
    state.items = loop.items;
    state.repairing = generation_state->is_repairing();
    state.awaited = awaited_by(*generation_state);
    state.awaited_by_job = awaited_by_job(worker_->slow_machines(), generation_state->roster());
    state.weight = generation_state->own_weight();
  }
  return {std::move(state), std::exchange(news_, {})};
}

}  // namespace epocharray
