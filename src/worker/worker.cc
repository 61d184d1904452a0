#include "worker/worker.h"

#include <fmt/format.h>

#include "membership/transitions.h"

namespace epocharray {
namespace {

/// A disk gets longer than a peer does, since nothing else can do its work.
constexpr int kTimeoutsForDisk = 6;
constexpr int kTimeoutsToReadList = 2;

}  // namespace

Worker::Worker(Context& context, Seams seams, Hooks hooks)
    : context_(context),
      seams_(seams),
      hooks_(std::move(hooks)),
      changed_(context.loop),
      ledger_(context, seams.ledger),
      admission_(context, ledger_, seams.network,
                 [this](const wire::LedgerRecord& record) { return replica_->reconcile(record); }),
      absentees_(context, ledger_),
      scope_([this](const std::exception_ptr& error) { stop_for(error); }) {
  seams_.network.serve([this](Packet packet, std::unique_ptr<Responder> responder) {
    receive(std::move(packet), std::move(responder));
  });
  scope_.spawn(live());
}

Worker::~Worker() {
  scope_.clear();
  end_term();
  seams_.network.receive_writes_into(nullptr);
  seams_.network.serve([](const Packet&, std::unique_ptr<Responder>) {});
}

// ---- The worker's own life

Task<> Worker::live() {
  const Finally fall_silent([this] { end_term(); });
  co_await open();
  while (!admission_.job_is_over() && !job_succeeded_ && !stopped_by_) {
    const bool admitted = co_await admission_.join();
    if (admitted) co_await serve_term();
  }
  end_term();
  co_await replica_->store().settle();
  if (!replica_->store().prepared()) replica_->store().rollback();
  co_await replica_->store().close();
  note_end_of_job();
}

Task<> Worker::open() {
  const Settings& settings = context_.settings;
  const auto on_failure = [this](const DiskFailure& failure) {
    stop_for(std::make_exception_ptr(failure));
  };
  const Store::Options options{.worker_name = settings.name,
                               .quota_bytes = settings.disk_bytes,
                               .hang_timeout = settings.failure_timeout * kTimeoutsForDisk,
                               .log_bytes = settings.manifest_log_bytes,
                               .on_failure = on_failure,
                               .counters = &context_.counters};
  std::unique_ptr<Store> store = co_await Store::open(context_.loop, seams_.disk, options);
  co_await ledger_.refresh();
  if (!ledger_.exists() && store->id() != StoreId::none) {
    throw UsageError(settings.data_folder +
                     " belongs to a store, but the ledger is empty. Without " +
                     "its ledger a store can't be opened; nothing was erased");
  }
  const LedgerClient::Change create = [&](wire::LedgerRecord& record) {
    if (ledger_.exists()) return false;
    record = new_ledger(StoreId{context_.loop.random() | 1},
                        settings.block_bytes != 0 ? settings.block_bytes : kDefaultBlockBytes);
    return true;
  };
  co_await ledger_.update(create);

  const uint32_t block_bytes = ledger_.record().block_bytes();
  if (settings.block_bytes != 0 && settings.block_bytes != block_bytes) {
    throw UsageError(
        fmt::format("the store has blocks of {} bytes, not {}", block_bytes, settings.block_bytes));
  }
  memory_.emplace(context_, block_bytes);
  seams_.network.receive_writes_into(&memory_->incoming);
  replica_.emplace(context_, std::move(store), block_bytes);
}

Task<> Worker::serve_term() {
  Term::Observer observer{[this] { on_change(); },
                          [this](const std::exception_ptr& error) { stop_for(error); },
                          *hooks_.witness};
  term_ = std::make_unique<Term>(context_, seams_.network, ledger_, *replica_, *memory_, absentees_,
                                 observer);
  served_ = term_->stamp().generation;
  term_->start(admission_.confirmed_at());
  for (Incoming& call : std::exchange(early_, {})) route(std::move(call));
  while (!term_->abort_cause() && !term_->job_ended() && !stopped_by_) co_await changed_.wait();
  if (stopped_by_) co_return;
  if (term_->job_ended()) {
    co_await flush_replies();
    job_succeeded_ = true;
    co_return;
  }

  // The raise comes before the connections are broken, or the peers would race it with a cause of
  // their own: that this worker is lost.
  const Generation generation = term_->stamp().generation;
  const Cause cause = *term_->abort_cause();
  TaskGroup raising(context_.loop);
  raising.spawn(raise_generation(generation, cause, term_->self()));
  const bool raised = co_await raising.wait_for(context_.settings.failure_timeout);
  end_term();
  if (!raised) {
    // A request that is still under way has left no error.
    const std::string why = ledger_.trouble().empty() ? "no answer in time" : ledger_.trouble();
    interrupt({ErrorKind::fenced, fmt::format("worker {} can't reach the ledger ({}) after: {}",
                                              context_.settings.name, why, cause.message)});
    co_await raising.wait();
  }
  co_await replica_->store().settle();
  pass_verdict(generation, replica_->reconcile(ledger_.record()));
}

/// Bounded, since a machine that has just died takes no bytes. Whoever misses the last reply learns
/// of the job's end from the ledger.
Task<> Worker::flush_replies() {
  const auto flushed = std::make_shared<Signal>(context_.loop);
  seams_.network.flush([flushed] { flushed->notify_all(); });
  co_await flushed->wait_for(context_.settings.failure_timeout);
}

Task<> Worker::raise_generation(Generation generation, Cause cause, WorkerId self) {
  // Most workers only hear of another's raise, and a read costs the ledger less than a lost swap.
  if (cause.worth_retrying()) co_await ledger_.refresh();
  const LedgerClient::Change change = [&](wire::LedgerRecord& record) {
    if (record.generation() != raw(generation)) return false;
    raise(record, cause, self);
    return true;
  };
  co_await ledger_.update(change);
  const std::optional<Cause> recorded = last_cause(ledger_.record());
  if (cause.worth_retrying() && recorded && recorded->message == cause.message) {
    context_.log("rolling back to the last commit: " + cause.message);
  }
}

void Worker::end_term() {
  seams_.network.reset();
  term_.reset();
  early_.clear();
  if (memory_) memory_->cache.erase_if([](const Cache::Entry&) { return true; });
  on_change();
}

void Worker::pass_verdict(Generation ended, bool has_commit) {
  if (admission_.job_is_over()) return;
  const wire::LedgerRecord& record = ledger_.record();
  Cause verdict = last_cause(record).value_or(Cause());
  if (!has_commit) {
    verdict = {ErrorKind::fenced, fmt::format("the job has gone on to epoch {} without worker {}",
                                              record.commit_epoch(), context_.settings.name)};
  } else {
    context_.counters.add(Counter::aborts);
    if (record.generation() != raw(ended) + 1) verdict.kind = ErrorKind::epoch_aborted;
  }
  interrupt(std::move(verdict));
}

void Worker::interrupt(Cause verdict) {
  hooks_.witness->aborted(served_, verdict.message);
  if (verdict.kind == ErrorKind::fenced) {
    context_.counters.add(Counter::fenced);
    context_.log(verdict.message);
  }
  // A verdict that must not be retried stays until the program has seen it.
  if (!verdict_ || verdict_thrown_ || verdict_->worth_retrying()) {
    verdict_ = std::move(verdict);
    verdict_thrown_ = false;
  }
  on_change();
}

void Worker::note_end_of_job() {
  const wire::LedgerRecord& record = ledger_.record();
  const bool has_ended = admission_.own_job_has_ended();
  if (const std::optional<Cause> failure = last_cause(record);
      has_ended && failure && !job_succeeded_) {
    throw_error(failure->worth_retrying() ? ErrorKind::job_failed : failure->kind,
                failure->message);
  }
  job_succeeded_ = job_succeeded_ || has_ended;
  throw Fenced(job_succeeded_ ? "the job is over" : "the job is over, and another has begun");
}

void Worker::stop_for(const std::exception_ptr& error) {
  if (stopped_by_) return;
  stopped_by_ = error;
  on_change();
  try {
    std::rethrow_exception(error);
  } catch (const DiskFailure& failure) {
    hooks_.disk_failed(failure);
  } catch (const std::exception&) {
    // The program will get it from its next call.
  }
}

void Worker::receive(Packet packet, std::unique_ptr<Responder> responder) try {
  route(Incoming::parse(std::move(packet), std::move(responder)));
} catch (const Malformed& error) {
  context_.log(std::string("refused a request: ") + error.what());
}

void Worker::route(Incoming call) {
  const Generation generation{call.request().generation()};
  if (call.request().to() != admission_.process()) return call.refuse();
  if (term_ && generation == term_->stamp().generation) return term_->handle(std::move(call));
  if (term_ || stopped_by_ || generation != admission_.registered_for() || generation <= served_) {
    return call.refuse();
  }
  admission_.hurry();
  if (early_.empty()) early_since_ = context_.loop.now();
  // A worker that is still waiting for a busy ledger to show it the list is not dead.
  const Duration grace = context_.settings.failure_timeout * kTimeoutsToReadList;
  if (call.request().has_ping() && context_.loop.now() < early_since_ + grace) return call.reply();
  early_.push_back(std::move(call));
}

// ---- What the program calls

bool Worker::is_running() const {
  return !stopped_by_ && term_ && term_->attempt() != nullptr && !term_->abort_cause() &&
         !term_->job_ended();
}

Attempt* Worker::attempt() {
  return is_running() && !verdict_ && !term_->is_syncing() ? term_->attempt() : nullptr;
}

void Worker::on_change() {
  hooks_.allow_hits_until(attempt() != nullptr ? term_->lease_until() : Time());
  changed_.notify_all();
}

void Worker::throw_if_interrupted() {
  if (stopped_by_) std::rethrow_exception(stopped_by_);
  if (!verdict_) return;
  verdict_thrown_ = true;
  throw_error(verdict_->kind, verdict_->message);
}

Task<> Worker::wait_for_lease() {
  for (;;) {
    throw_if_interrupted();
    if (is_running() && term_->is_syncing()) {
      throw UsageError("one thread used an array while another was in a sync");
    }
    if (is_running() && context_.loop.now() < term_->lease_until()) co_return;
    if (is_running()) context_.counters.add(Counter::lease_waits);
    co_await changed_.wait();
  }
}

Task<> Worker::wait_for_verdict() {
  for (;;) {
    throw_if_interrupted();
    co_await changed_.wait();
  }
}

std::optional<Cause> Worker::obstacle() const {
  if (term_ && !term_->obstacle().empty()) {
    return Cause{ErrorKind::data_unavailable, term_->obstacle()};
  }
  if (ledger_.trouble().empty()) return std::nullopt;
  return Cause{ErrorKind::fenced, fmt::format("worker {} can't reach the ledger: {}",
                                              context_.settings.name, ledger_.trouble())};
}

Task<Worker::Standing> Worker::recover() {
  const Settings& settings = context_.settings;
  Time stuck_since{};
  std::optional<Time> last_stuck;
  for (;;) {
    if (stopped_by_ || (verdict_ && !verdict_thrown_ && !verdict_->worth_retrying())) {
      throw_if_interrupted();
    }
    if (is_running() && operations_ == 0) break;
    if (const std::optional<Cause> cause = obstacle()) {
      const Time now = context_.loop.now();
      // A new list that is stuck like the last one does not restart the wait.
      if (!last_stuck || now - *last_stuck > 2 * settings.failure_timeout) stuck_since = now;
      last_stuck = now;
      if (now - stuck_since >= settings.unavailable_timeout)
        throw_error(cause->kind, cause->message);
    }
    co_await changed_.wait_for(Duration(settings.failure_timeout) / 10);
  }
  verdict_.reset();
  on_change();
  const Roster& roster = term_->roster();
  co_return Standing{roster.rank_of(term_->self()), roster.size(), roster.machines(),
                     term_->stamp(), term_->run()};
}

void Worker::begin_sync(wire::Outcome contribution) {
  // Hits are shut out first, so that none can slip in between the look at the pins and the sync.
  hooks_.allow_hits_until(Time());
  const bool is_leaving = contribution.step().kind() == wire::Step::LEAVE;
  if (!is_leaving && (operations_ > 0 || memory_->cache.any_pinned())) {
    on_change();
    throw UsageError(
        fmt::format("worker {} came to a sync with checkouts still held", context_.settings.name));
  }
  term_->begin_sync(std::move(contribution));
}

Task<wire::Outcome> Worker::sync(wire::Outcome contribution) {
  co_await wait_for_lease();
  const uint64_t commits = replica_->commits();
  begin_sync(std::move(contribution));
  while (replica_->commits() == commits) {
    throw_if_interrupted();
    co_await changed_.wait();
  }
  co_return replica_->last_outcome();
}

Task<> Worker::leave() {
  try {
    co_await wait_for_lease();
    wire::Outcome farewell;
    farewell.mutable_step()->set_kind(wire::Step::LEAVE);
    begin_sync(std::move(farewell));
    co_await wait_for_verdict();
  } catch (const Fenced&) {
    if (!job_succeeded_) throw;
  }
}

Task<Cause> Worker::abort(Cause cause) {
  if (is_running() && !verdict_) term_->abort(cause);
  try {
    co_await wait_for_verdict();
  } catch (const std::exception&) {
    cause = cause_of(std::current_exception());
  }
  co_return cause;
}

Task<> Worker::fail_job(Cause cause) {
  const LedgerClient::Change change = [&](wire::LedgerRecord& record) {
    const wire::Member* member = find_member(record, context_.settings.name);
    if (member == nullptr || member->process() != admission_.process()) return false;
    end_job(record, cause);
    return true;
  };
  TaskGroup writing(context_.loop);
  writing.spawn(ledger_.update(change));
  co_await writing.wait_for(context_.settings.failure_timeout);
}

Task<> Worker::give_up(Cause cause) {
  try {
    co_await fail_job(cause);
    throw_error(cause.kind, cause.message);
  } catch (const std::exception&) {
    stop_for(std::current_exception());
  }
}

}  // namespace epocharray
