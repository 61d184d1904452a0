#include "sim/launchers/sim_hosts.h"

#include <fmt/format.h>

#include <algorithm>

#include "ledger/record/drains.h"
#include "ledger/record/incarnation.h"
#include "recovery/reopen/opening.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using Member = EtcdModel::Member;

constexpr Duration kLatency = 2ms;
constexpr Duration kCallLimit = 4s;
/// As in commit/commit_point.cc.
constexpr Duration kVoterTimeout = 20s;
constexpr Duration kUnavailableTimeout = 120s;

/// The two stores' jobs have one program, and each has its --dir.
JobIdentity identify_job(const LaunchOptions& options) {
  JobIdentity job{.folder = fmt::format("/store-{}", options.store)};
  for (const std::string& host : options.listed) job.hosts |= 1 << (host[0] - 'a');
  return job;
}

/// A client of the model, as EtcdClient is of etcd.
class Api final : public EtcdApi {
 public:
  Api(Loop& loop, Hosts& hosts, std::string self)
      : loop_(loop), hosts_(hosts), self_(std::move(self)) {}

  Api& aim(uint64_t ledger, std::vector<std::string> endpoints) {
    ledger_ = ledger;
    endpoints_ = std::move(endpoints);
    return *this;
  }

  /// The state at some moment during the call, and the term then.
  Task<std::pair<const Entry*, uint64_t>> read() {
    const Member* leader = co_await find(true, kCallLimit);
    const std::pair result(leader->files->applied, leader->files->term);
    co_await delay();
    co_return result;
  }
  /// After an exception the change may or may not take effect.
  Task<> write(std::function<bool(Entry&)> change) {
    Member* leader = co_await find(true, kCallLimit);
    const std::string host = leader->host;
    const Entry* entry = hosts_.etcd().propose(*leader, change);
    for (const Time limit = loop_.now() + 1500ms; loop_.now() < limit;) {
      co_await delay();
      if (entry == nullptr) throw std::runtime_error("refused");
      leader = hosts_.etcd().serving(host, host, 0);
      if (leader != nullptr && EtcdModel::has_applied(*leader, entry)) co_return;
      co_await sleep(loop_, 50ms);
    }
    throw std::runtime_error("no answer in time");
  }

  Task<StatusReading> read_status() override {
    const auto [entry, term] = co_await read();
    const StatusReading reading{entry->status, entry->status_revision, entry->revision, term};
    co_return reading;
  }
  Task<> write_status(uint64_t revision, ClusterStatus status) override {
    return write([revision, status](Entry& entry) {
      entry.status = status;
      return std::exchange(entry.status_revision, ++entry.revision) == revision;
    });
  }
  Task<> register_host() override {
    return write([this](Entry& entry) {
      entry.hosts.insert(self_);
      return true;
    });
  }
  Task<std::vector<std::string>> registered_hosts() override {
    const auto [entry, term] = co_await read();
    co_return std::vector<std::string>(entry->hosts.begin(), entry->hosts.end());
  }
  Task<Probe> probe() override {
    const Member* member = co_await find(false, 1s);
    const MemberFiles& files = *member->files;
    const Probe probe{files.cluster, files.id, member->leader_id, files.term};
    co_await delay();
    co_return probe;
  }
  Task<std::vector<EtcdMember>> list_members() override {
    const Member* member = co_await find(false, kCallLimit);
    const Member* leader = hosts_.etcd().leader_for(*member);
    const Entry* state = (leader != nullptr ? leader : member)->files->applied;
    co_await delay();
    co_return state->members;
  }
  Task<> add_learner(std::string host) override {
    return write([host, id = loop_.random()](Entry& entry) {
      const auto is_in_the_way = [&](const EtcdMember& member) {
        return member.learner || member.host == host;
      };
      if (std::ranges::any_of(entry.members, is_in_the_way)) return false;
      entry.members.push_back({id, host, true});
      return true;
    });
  }
  Task<> promote(uint64_t id) override {
    return write([id](Entry& entry) {
      const auto member = std::ranges::find(entry.members, id, &EtcdMember::id);
      return member != entry.members.end() && std::exchange(member->learner, false);
    });
  }
  Task<> remove(uint64_t id) override {
    return write([id](Entry& entry) {
      entry.removed.insert(id);
      return std::erase_if(entry.members,
                           [id](const EtcdMember& member) { return member.id == id; }) != 0;
    });
  }
  Task<> compact(uint64_t) override { return delay(); }
  Task<> hand_leadership_to(uint64_t id) override {
    Member* leader = co_await find(true, kCallLimit);
    for (const EtcdMember& member : leader->files->applied->members) {
      if (member.id == id) hosts_.etcd().hand_leadership(*leader, member.host);
    }
  }
  void move_on() override { ++turn_; }

 private:
  Task<> delay() { return sleep(loop_, hosts_.world().random().latency(kLatency)); }

  /// Use the result before the next wait.
  Task<Member*> find(bool wants_leader, Duration timeout) {
    for (const Time limit = loop_.now() + timeout; loop_.now() < limit; ++turn_) {
      co_await delay();
      Member* member = hosts_.etcd().serving(self_, endpoints_[turn_ % endpoints_.size()], ledger_);
      if (member != nullptr && wants_leader) member = hosts_.etcd().leader_for(*member);
      if (member != nullptr) co_return member;
      const Duration refused_or_timed_out = hosts_.world().random().percent(50) ? 50ms : 650ms;
      co_await sleep(loop_, refused_or_timed_out);
    }
    throw std::runtime_error("no answer in time");
  }

  Loop& loop_;
  Hosts& hosts_;
  const std::string self_;
  uint64_t ledger_ = 0;
  std::vector<std::string> endpoints_;
  size_t turn_ = 0;
};

}  // namespace

/// One launcher process: the simulated LedgerEnv, the agent on it, and the stand-in for workers.
class Launcher final : public LedgerEnv, LedgerAgent::Workers {
 public:
  Launcher(Hosts& hosts, Host& host, const LaunchOptions& options)
      : hosts_(hosts),
        host_(host),
        loop_(*host.loop),
        store_(options.store),
        is_mistyped_(options.is_mistyped),
        may_go_back_(options.may_go_back),
        folder_(host.folders.at(options.store)),
        any_voter_(loop_, hosts, host.name),
        own_member_(loop_, hosts, host.name) {
    const uint64_t mark = std::exchange(host.marks_in_memory.at(store_), 0);
    is_intact_ = mark != 0 && mark == folder_.mark;
    folder_.has_member = false;
    agent_.emplace(loop_, *this, static_cast<LedgerAgent::Workers&>(*this),
                   LedgerAgent::Options{.hosts = options.listed,
                                        .self = host.name,
                                        .rack = host.rack,
                                        .job = identify_job(options),
                                        .may_be_new = options.may_be_new,
                                        .rebuild = options.rebuild,
                                        .may_go_back = options.may_go_back,
                                        .failure_timeout = Hosts::kFailureTimeout,
                                        .adapts_timeouts = loop_.random() % 2 == 0,
                                        .start_timeout = 60s,
                                        .unavailable_timeout = kUnavailableTimeout,
                                        .new_advice = "--new",
                                        .rebuild_advice = [] { return "--rebuild-ledger"; }});
    scope_.spawn(work());
  }
  ~Launcher() override { hosts_.etcd().stop(host_.name); }

  bool is_working() const { return has_workers_ && !job_is_over_; }
  bool is_marked() const { return is_intact_; }
  void end_job() { job_is_over_ = true; }
  bool try_to_leave() {
    agent_->set_leaving(true);
    return agent_->may_leave();
  }
  /// The real one is renewed all the time. No snapshot here is as young as one of its steps.
  void leave_mark() {
    if (is_intact_) host_.marks_in_memory.at(store_) = folder_.mark = loop_.random() | 1;
  }

  bool are_running() const override { return has_workers_ && loop_.now() < lease_until_; }
  bool is_job_over() const override { return job_is_over_; }
  Task<> stop_for_opening() override {
    if (!std::exchange(has_workers_, false)) co_return;
    scope_.clear();
    scope_.spawn(work());
    hosts_.note_loss();
  }

  /// The folder of checkpoints may be slow to answer.
  std::optional<GoingBack> look_for_way_back() override {
    if (loop_.random() % 4 != 0) return std::nullopt;
    return hosts_.stores_.at(store_).going_back;
  }
  DiskStanding consult_head() override {
    return {.going_back = hosts_.stores_.at(store_).going_back};
  }
  void go_back() override {
    const uint64_t store = folder_.disk.store();
    if (has_workers_) hosts_.report(host_.name + " has set its disk aside under its workers");
    if (store != 0 && !hosts_.stores_.at(store_).going_back.given_up.contains(store))
      hosts_.report(host_.name + " has set a disk of the live store aside");
    log(LogLevel::warning, "sets its disk aside");
    folder_.set_aside.push_back(std::exchange(folder_.disk, {}));
    is_intact_ = false;
    blocked_since_.reset();
  }

  void log(LogLevel, std::string_view message) override {
    hosts_.log(host_.name, message);
    constexpr std::string_view kWaits = "It waits for the launchers on ";
    if (message.find("too few of the store's disks") == std::string_view::npos) return;
    host_.misses_disks = message.find("Nothing of the store is left on") != std::string_view::npos;
    host_.awaited.clear();
    if (const size_t at = message.find(kWaits); at != std::string_view::npos) {
      message.remove_prefix(at + kWaits.size());
      host_.awaited = message.substr(0, message.find('.'));
    }
  }

  Task<std::vector<LauncherStatus>> poll(std::vector<std::string> names,
                                         PollOptions options) override {
    Random& random = hosts_.world().random();
    co_await sleep(loop_, random.latency(kLatency));
    std::vector<LauncherStatus> answers;
    for (const std::string& name : names) {
      Launcher* other = hosts_.at(name).launcher.get();
      if (other != nullptr && hosts_.reaches(host_.name, name))
        answers.push_back(other->answer(options));
    }
    const bool times_out = answers.size() < names.size() && random.percent(50);
    const Duration wait = times_out ? options.timeout : random.latency(kLatency);
    co_await sleep(loop_, wait + host_.extra_poll_time);
    co_return answers;
  }

  wire::Offer examine_disks() override {
    wire::Offer offer;
    *offer.add_disks() = folder_.disk;
    offer.mutable_disks(0)->set_name(host_.name);
    offer.set_rack(host_.rack);
    offer.set_is_marked(is_intact_);
    return offer;
  }
  wire::DiskSummary in_brief(const wire::DiskSummary& disk) const override {
    return epocharray::in_brief(disk);
  }
  OpeningPlan plan_opening(std::span<const wire::Offer> offers,
                           const OpeningTerms& terms) override {
    return epocharray::plan_opening(offers, terms, {.random = loop_.random(), .block_bytes = 4096});
  }
  HostRecord load() override { return folder_.record; }
  void save(const HostRecord& record) override {
    const LedgerBinding& binding = record.binding;
    if (hosts_.stores_.at(1 - store_).ledgers.contains(binding.ledger)) {
      hosts_.report(host_.name + " has joined the ledger of the other job's store");
    }
    if (binding.members != folder_.record.binding.members)
      log(LogLevel::warning,
          fmt::format("{:04x} has members {}", uint16_t(binding.ledger), describe(binding)));
    const OpenPromise& promise = record.open_promise;
    if (promise.coordinator == host_.name) hosts_.openings_in_effect_.insert(promise.id);
    if (record.number < folder_.record.number && folder_.disk.store() != 0 &&
        hosts_.openings_in_effect_.contains(folder_.record.open_promise.id))
      hosts_.report(host_.name + " has taken back its promise to an opening that took effect");
    folder_.record = record;
  }

  MemberState member_state() const override {
    if (!folder_.has_member) return MemberState::none;
    const Member* member = hosts_.etcd().member_on(host_.name);
    if (member == nullptr || member->has_ended) return MemberState::none;
    return member->is_failing ? MemberState::failing : MemberState::started;
  }
  void note_healthy() override {
    Member* member = hosts_.etcd().member_on(host_.name);
    if (member == nullptr || member->files->id == 0) return;
    member->is_failing = false;
    member->was_noted_healthy = true;
  }
  void start_member(const std::vector<EtcdMember>& cluster) override {
    log(LogLevel::warning, "starts its member");
    folder_.has_member = true;
    folder_.member = {.cluster = folder_.record.binding.ledger};
    hosts_.etcd().start(host_.name, folder_.member, cluster.size());
  }
  void erase_member() override {
    hosts_.etcd().stop(host_.name);
    folder_.has_member = false;
    folder_.member = {};
  }

  Task<LedgerBinding> create_ledger(ClusterStatus status, wire::LedgerRecord record) override {
    erase_member();
    folder_.has_member = true;
    hosts_.etcd().start_new_cluster(host_.name, folder_.member);
    const MemberFiles files = folder_.member;
    hosts_.stores_.at(store_).ledgers.insert(files.cluster);
    status.members = files.applied->members;
    status.members.front().rack = host_.rack;
    note_healthy();
    const std::function<bool(Entry&)> first_write = [&](Entry& entry) {
      entry.status = status;
      entry.status_revision = ++entry.revision;
      entry.record = std::make_shared<wire::LedgerRecord>(record);
      return true;
    };
    co_await aim_at_own_member(files.cluster).write(first_write);
    const LedgerBinding binding{
        .ledger = files.cluster, .members = status.members, .member_id = files.id};
    co_return binding;
  }
  Api& etcd(const LedgerBinding& binding) override {
    std::vector<EtcdMember> voters = binding.members;
    std::erase_if(voters, [](const EtcdMember& member) { return member.learner; });
    return any_voter_.aim(binding.ledger, hosts_of(voters));
  }
  EtcdApi& local_etcd(uint64_t ledger) override { return aim_at_own_member(ledger); }
  Task<std::optional<Sample>> sample(std::string host, uint64_t ledger, uint64_t) override {
    co_await sleep(loop_, hosts_.world().random().latency(kLatency));
    const Member* member = hosts_.etcd().serving(host_.name, host, ledger);
    const Member* leader = member == nullptr ? nullptr : hosts_.etcd().leader_for(*member);
    if (leader == nullptr) {
      co_await sleep(loop_, 1s);
      co_return std::nullopt;
    }
    const MemberFiles& files = *member->files;
    const Entry& state = *leader->files->applied;
    // A real learner refuses a linearizable read.
    const auto listed = std::ranges::find(state.members, files.id, &EtcdMember::id);
    if (listed != state.members.end() && listed->learner) co_return std::nullopt;
    const Sample sample{1 + state.revision - (files.is_damaged && !files.has_changed_record),
                        files.is_damaged, !files.has_changed_record,
                        state.record ? state.record->commit_epoch() : 0};
    co_return sample;
  }

 private:
  Api& aim_at_own_member(uint64_t ledger) { return own_member_.aim(ledger, {host_.name}); }

  static std::string describe(const LedgerBinding& binding) {
    std::string text;
    for (const EtcdMember& member : binding.members)
      text += member.host + (member.learner ? "(learner) " : " ");
    return text;
  }

  LauncherStatus answer(const PollOptions& poll) {
    LauncherStatus status = agent_->answer(poll);
    status.job_is_over = job_is_over_;
    if (workers_started_) status.workers_age_ms = 1 + (loop_.now() - *workers_started_) / 1ms;
    return status;
  }

  Task<> work() {
    try {
      co_await agent_->wait_until_ready();
    } catch (const std::exception& error) {
      log(LogLevel::warning, host_.error = error.what());
      hosts_.world().schedule(0s, [&hosts = hosts_, name = host_.name] {
        if (!hosts.at(name).error.empty()) hosts.stop_launcher(name);
      });
      co_return;
    }
    log(LogLevel::warning, "is ready");
    if (is_mistyped_) co_return;
    if (!workers_started_) workers_started_ = loop_.now();
    has_workers_ = true;
    generation_ = {};
    while (!job_is_over_) {
      co_await sleep(loop_, hosts_.world().random().between(20ms, 300ms));
      try {
        if (is_root()) co_await commit();
      } catch (const std::runtime_error&) {
        // The ledger was out of reach, or another commit came first.
      }
    }
  }

  /// The hosts whose workers could take part in a commit of this one's.
  std::vector<Launcher*> fellows() const {
    std::vector<Launcher*> found;
    for (auto& [name, host] : hosts_.hosts_) {
      Launcher* other = host.launcher.get();
      if (other == nullptr || !other->is_working() || !hosts_.reaches(host_.name, name)) continue;
      if (other->agent_->binding().ledger == agent_->binding().ledger) found.push_back(other);
    }
    return found;
  }

  bool is_root() const {
    std::vector<Launcher*> job = fellows();
    std::erase_if(job, [](const Launcher* other) { return other->host_.is_cut_from_etcd; });
    return job.size() >= 2 && job.front() == this &&
           hosts_.world().now() >= hosts_.recovering_until_;
  }

  /// As CommitPoint does it.
  bool may_commit(const StatusReading& reading) {
    using enum Ledger::Tolerance;
    const std::vector<Launcher*> job = fellows();
    const Generation generation(hosts_.recovering_until_, job.size());
    if (std::exchange(generation_, generation) != generation) {
      is_first_commit_ = has_new_machines_ = true;
      lacks_voter_since_.reset();
    }
    const Ledger::Tolerance tolerance = reading.fault_tolerance(int(job.size()));
    std::set<std::string> machines;
    for (const Launcher* other : job) machines.insert(other->host_.name);
    if (tolerance == enough || machines != lacking_voter_) lacking_voter_.clear();
    if (tolerance == not_yet) return false;
    if (tolerance == enough || (tolerance == growing && !is_first_commit_)) {
      lacks_voter_since_.reset();
      return true;
    }
    if (!lacks_voter_since_) lacks_voter_since_ = loop_.now();
    if (loop_.now() - *lacks_voter_since_ >= kVoterTimeout) lacking_voter_ = machines;
    return job.size() < 3 || !lacking_voter_.empty();
  }

  /// As EtcdLedger does it.
  Task<bool> doubt(Api& api, StatusReading reading) {
    std::set<std::string> machines;
    for (const Launcher* other : fellows()) machines.insert(other->host_.name);
    if (!has_new_machines_ ||
        reading.fault_tolerance(int(machines.size())) < Ledger::Tolerance::growing)
      co_return false;
    const std::optional<ClusterStatus> doubted = reading.doubt(machines);
    if (doubted) co_await api.write_status(reading.revision, *doubted);
    has_new_machines_ = false;
    co_return doubted.has_value();
  }

  /// A real view change is in the ledger before its members prepare. So a second try at a commit
  /// has another generation if a machine was lost since the first.
  uint64_t next_generation(const wire::LedgerRecord& record) const {
    const wire::CommitId& tried = folder_.disk.under_way();
    const bool is_repeat = tried.incarnation() == record.incarnation().id() &&
                           tried.epoch() == record.commit_epoch() + 1 &&
                           std::ranges::equal(folder_.disk.ledger().machines(), record.identities(),
                                              {}, &wire::Machine::name, &wire::Identity::machine);
    return is_repeat ? tried.generation() : record.generation() + 1 + hosts_.losses_;
  }

  /// As a view change does it, and the workers then. Returns false if they have no quorum.
  bool prepare(wire::LedgerRecord& record) {
    const CommitId last = last_commit_id(record);
    record.clear_identities();
    record.clear_members();
    for (const std::string& host : hosts_.drained_) {
      if (is_drained(record, host)) continue;
      wire::Drain& drain = *record.add_drains();
      drain.set_machine(host);
      drain.set_state(wire::Drain::DONE);
      drain.set_is_for_good(true);
    }
    for (const Launcher* other : fellows()) {
      const wire::DiskSummary& disk = other->folder_.disk;
      wire::Identity& identity = *record.add_identities();
      identity.set_machine(other->host_.name);
      identity.set_rack(other->host_.rack);
      wire::Member& member = *record.add_members();
      member.set_worker(record.identities_size());
      member.set_has_commit(disk.store() != 0 && (decode(disk.committed().commit()) == last ||
                                                  decode(disk.under_way()) == last));
      member.set_is_marked(other->is_intact_ || other->agent_->remembers_opening());
      member.set_has_opening(other->agent_->has_opening());
    }
    if (record.members_size() < 2) return false;
    const std::string& obstacle = hosts_.stores_.at(store_).obstacle = why_no_quorum(record);
    if (!obstacle.empty()) return false;
    record.set_generation(next_generation(record));
    const CommitId next{
        record.incarnation().id(),
        {epocharray::Generation{record.generation()}, Epoch{record.commit_epoch() + 1}}};
    for (Launcher* other : fellows()) {
      wire::DiskSummary& disk = other->folder_.disk;
      if (hosts_.stores_.at(store_).going_back.given_up.contains(disk.store()) &&
          disk.store() != record.store())
        hosts_.report(other->host_.name + " works on a disk of a store that was given up");
      // This root is slow, and another has committed since its read.
      const bool is_same_ledger =
          disk.ledger().incarnation().number() == record.incarnation().number();
      if (is_same_ledger && disk.committed().commit().epoch() > record.commit_epoch()) return false;
      disk.set_store(record.store());
      disk.set_block_bytes(record.block_bytes());
      *disk.mutable_ledger() = copy_for_disk(record, other->host_.name);
      *disk.mutable_committed()->mutable_commit() = encode(last);
      *disk.mutable_prepared()->mutable_commit() = *disk.mutable_under_way() = encode(next);
      other->is_intact_ = true;
      other->lease_until_ = other->loop_.now() + Hosts::kFailureTimeout;
    }
    record.set_commit_generation(record.generation());
    record.set_commit_epoch(record.commit_epoch() + 1);
    *record.mutable_commit_machines() = machines_of_members(record);
    return true;
  }

  /// Whether another root has begun to swap the record that was read. A real root would then have
  /// lost its view change, and no worker would prepare for it.
  bool is_overtaken(const wire::LedgerRecord& record) const {
    const LedgerBinding& binding = agent_->binding();
    return std::ranges::any_of(hosts_.names(), [&](const std::string& host) {
      const Member* member = hosts_.etcd().serving(host, host, binding.ledger);
      if (member == nullptr) return false;
      const Entry* state = member->leads() ? member->files->last : member->files->applied;
      return state != nullptr && state->record &&
             state->record->commit_epoch() > record.commit_epoch();
    });
  }

  /// The hosts record the commit one after another, in any order, but only until a quorum has.
  Task<bool> confirm(wire::LedgerRecord record) {
    const Quorums quorums(record.commit_machines());
    MachineNames recorded;
    while (recorded.size() < 2 || !quorums.is_quorum(recorded, recorded)) {
      co_await sleep(loop_, hosts_.world().random().latency(5 * kLatency));
      std::vector<Launcher*> left = fellows();
      std::erase_if(left, [&](const Launcher* other) {
        return decode(other->folder_.disk.under_way()) != last_commit_id(record);
      });
      if (left.empty()) co_return false;
      Launcher* next = hosts_.world().random().pick(left);
      wire::DiskSummary& disk = next->folder_.disk;
      *disk.mutable_committed() = disk.prepared();
      disk.clear_prepared();
      disk.clear_under_way();
      recorded.insert(next->host_.name);
    }
    co_return true;
  }

  /// As checkpoint/going_back.h does it.
  Task<> give_store_up(Api& api, wire::LedgerRecord record) {
    if (!blocked_since_) blocked_since_ = loop_.now();
    if (!may_go_back_ || loop_.now() < *blocked_since_ + kUnavailableTimeout) co_return;
    std::vector<std::string> members;
    for (const Launcher* other : fellows()) members.push_back(other->host_.name);
    const MachineNames present(members.begin(), members.end());
    if (!Quorums(record.commit_machines()).may_go_on(present, present, present)) co_return;
    const std::function<bool(Entry&)> let_go = [](Entry&) { return true; };
    co_await api.write(let_go);
    Hosts::Store& store = hosts_.stores_.at(store_);
    if (!store.going_back.given_up.insert(record.store()).second) co_return;
    log(LogLevel::warning, "gives the store up");
    store.going_back.survivors = members;
    store.epochs.clear();
    store.id = store.epoch = 0;
  }

  /// Unlike real workers, it does not compare the ledger with its own disk first.
  Task<> commit() {
    Hosts::Store& store = hosts_.stores_.at(store_);
    const uint64_t saved_before = store.epoch;
    const Duration began = hosts_.world().now();
    Api& api = etcd(agent_->binding());
    const auto [state, term] = co_await api.read();
    const StatusReading reading{
        .status = state->status, .revision = state->status_revision, .term = term};
    if (store.going_back.given_up.contains(state->record->store())) co_return;
    if (state->record->store() == store.lacks_data)
      co_return co_await give_store_up(api, *state->record);
    const bool is_allowed = may_commit(reading);
    const bool is_doubted = co_await doubt(api, reading);
    if (!is_allowed || is_doubted) {
      ++store.waits;
      log(LogLevel::warning, fmt::format("a commit waits in term {}: tolerance {} in term {}", term,
                                         state->status.tolerance, state->status.term));
      co_return;
    }
    const size_t machines = generation_.second;
    const auto record = std::make_shared<wire::LedgerRecord>(*state->record);
    if (is_overtaken(*record) || !prepare(*record)) co_return;
    const uint64_t epoch = record->commit_epoch();
    const std::function<bool(Entry&)> swap = [&](Entry& entry) {
      return std::exchange(entry.record, record)->commit_epoch() + 1 == epoch;
    };
    co_await api.write(swap);
    is_first_commit_ = false;  // Not sooner: a real root whose swap loses has lost its generation.
    const bool has_returned = co_await confirm(*record);
    if (!has_returned) co_return;
    if (store.epoch != 0 && store.id != record->store())
      hosts_.report("a second store was begun beside the first");
    store.id = record->store();
    store.going_back.survivors.clear();
    if (epoch <= saved_before || !store.epochs.insert(epoch).second)
      hosts_.report(
          fmt::format("{} has committed epoch {} after epoch {}", host_.name, epoch, store.epoch));
    store.epoch = std::max(store.epoch, epoch);
    store.commit_began = began;
    store.machines = machines;
    store.record = *record;
    store.listed_hosts = {record->listed_hosts().begin(), record->listed_hosts().end()};
  }

  Hosts& hosts_;
  Host& host_;
  Loop& loop_;
  const int store_;
  const bool is_mistyped_;
  const bool may_go_back_;
  std::optional<Time> blocked_since_;
  Folder& folder_;
  Api any_voter_;
  Api own_member_;
  bool is_intact_ = false;
  bool job_is_over_ = false;
  bool has_workers_ = false;
  Time lease_until_{};
  std::optional<Time> workers_started_;
  /// A loss or a change in the number of machines begins a new one.
  using Generation = std::pair<Duration, size_t>;
  Generation generation_;
  bool is_first_commit_ = true;
  bool has_new_machines_ = true;
  std::optional<Time> lacks_voter_since_;
  std::set<std::string> lacking_voter_;
  std::optional<LedgerAgent> agent_;
  Scope scope_;
};

Hosts::Hosts(World& world, int count, bool verbose)
    : world_(world),
      verbose_(verbose),
      etcd_(world, [this](const std::string& from, const std::string& to) {
        return reaches(from, to) &&
               (from == to || !(at(from).is_cut_from_etcd || at(to).is_cut_from_etcd));
      }) {
  for (int number = 0; number < count; ++number) {
    std::string name(1, char('a' + number % 26));
    if (number >= 26) name += std::to_string(number / 26);
    hosts_[name].name = name;
  }
}

Hosts::~Hosts() {
  for (const std::string& name : names()) crash(name);
}

std::vector<std::string> Hosts::names() const {
  std::vector<std::string> names;
  names.reserve(hosts_.size());
  for (const auto& [name, host] : hosts_) names.push_back(name);
  return names;
}

void Hosts::launch(const std::string& name, const LaunchOptions& options) {
  Host& host = at(name);
  if (host.launcher) return;
  log(name, fmt::format("is launched on store {}{}", options.store,
                        options.rebuild ? " to rebuild it" : ""));
  host.error.clear();
  host.awaited.clear();
  host.misses_disks = false;
  host.listed = options.listed;
  host.loop = &world_.new_loop();
  host.launcher = std::make_unique<Launcher>(*this, host, options);
}

void Hosts::end_job(const std::string& name) {
  if (at(name).launcher) at(name).launcher->end_job();
}

void Hosts::stop_launcher(const std::string& name) {
  if (at(name).launcher) at(name).launcher->leave_mark();
  crash(name);
}

void Hosts::crash(const std::string& name) {
  Host& host = at(name);
  if (!host.launcher) return;
  log(name, "ends");
  host.loop->kill();
  host.launcher.reset();
  host.is_paused = false;
  note_loss();
}

void Hosts::pause(const std::string& name) {
  Host& host = at(name);
  if (!host.launcher) return;
  log(name, "is paused");
  host.is_paused = true;
  host.loop->pause();
  note_loss();
}

bool Hosts::try_to_leave(const std::string& host) { return at(host).launcher->try_to_leave(); }

void Hosts::cut(const std::string& one, const std::string& other) {
  if (one != other) cuts_.insert(std::minmax(one, other));
  note_loss();
}

void Hosts::heal_cuts() {
  cuts_.clear();
  for (auto& [name, host] : hosts_) host.is_cut_from_etcd = false;
}

void Hosts::heal() {
  log("all", "are healed");
  heal_cuts();
  for (auto& [name, host] : hosts_) {
    if (std::exchange(host.is_paused, false)) host.loop->resume();
  }
}

void Hosts::give_up_commit_unknown_to(const std::vector<std::string>& left, int number) {
  Store& store = stores_.at(number);
  const auto has_recorded = [&](const std::string& host) {
    return at(host).folders.at(number).disk.committed().commit().epoch() >= store.epoch;
  };
  if (std::ranges::none_of(left, has_recorded)) store.epochs.erase(store.epoch--);
}

void Hosts::note_loss() {
  ++losses_;
  recovering_until_ = world_.now() + kFailureTimeout * 3 / 2;
}

bool Hosts::reaches(const std::string& from, const std::string& to) const {
  return !hosts_.at(from).is_paused && !hosts_.at(to).is_paused &&
         !cuts_.contains(std::minmax(from, to));
}

bool Hosts::is_working(const std::string& name) {
  return at(name).launcher && at(name).launcher->is_working();
}

bool Hosts::is_marked(const std::string& name) {
  return at(name).launcher && at(name).launcher->is_marked();
}

std::vector<std::string> Hosts::voters(int store) {
  for (const auto& [name, host] : hosts_) {
    const Member* member = etcd_.serving(name, name, 0);
    if (member == nullptr || member->files != &host.folders.at(store).member) continue;
    if (etcd_.leader_for(*member) != member) continue;
    std::vector<std::string> found{name};
    for (const EtcdMember& listed : member->files->applied->members) {
      if (!listed.learner && listed.host != name) found.push_back(listed.host);
    }
    return found;
  }
  return {};
}

size_t Hosts::healthy_voters(int store) {
  return std::ranges::count_if(voters(store), [this](const std::string& name) {
    const Member* member = etcd_.serving(name, name, 0);
    return member != nullptr && etcd_.leader_for(*member) != nullptr;
  });
}

void Hosts::report(std::string breach) {
  log("BREACH", breach);
  if (breach_.empty()) breach_ = std::move(breach);
}

void Hosts::log(std::string_view who, std::string_view message) const {
  if (verbose_) fmt::print("{:8.3f} {}: {}\n", world_.now() / 1.0s, who, message);
}

}  // namespace epocharray::sim
