#include "launcher/hosts/host_launcher.h"

#include <fmt/format.h>

#include <future>
#include <thread>

#include "base/hash.h"
#include "epocharray/errors.hpp"
#include "launcher/hosts/former_names.h"
#include "launcher/hosts/host_drain.h"
#include "launcher/hosts/job_status.h"
#include "launcher/hosts/medium.h"
#include "launcher/hosts/other_hosts.h"
#include "launcher/hosts/real_ledger_env.h"
#include "launcher/link/command.h"
#include "launcher/link/folder_checks.h"
#include "launcher/link/starts.h"
#include "launcher/link/store_folder.h"
#include "launcher/lost_ledger.h"
#include "launcher/older_store.h"
#include "launcher/process.h"
#include "launcher/superseded_disks.h"
#include "launcher/supervisor.h"
#include "ledger/agent/ledger_agent.h"
#include "ledger/backends/relay.h"
#include "monitoring/display/console.h"
#include "platform/https/http_server.h"
#include "platform/loop/awaitable.h"
#include "recovery/reopen/opening.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kTimeToFreePorts = 3s;
/// Long enough for an opening without one of the hosts.
constexpr Duration kTimeToTellOfSuccess = 20s;
constexpr Duration kMemberLimit = 2s;
constexpr std::ptrdiff_t kLingerBatch = 128;
constexpr Duration kLingerPoll = 100ms;
/// How long a launcher lingers beyond the time after which other launchers stop their stragglers.
constexpr Duration kLingerMargin = 5s;

void check_workers_fit(int count, const HostList& hosts) {
  if (const int most = kMaxWorkers / int(hosts.hosts.size()); count > most) {
    throw UsageError(fmt::format(
        "a job may have {} workers, so --workers-per-host must be from 1 to {}, not {}. "
        "Run fewer workers, with more --threads",
        kMaxWorkers, most, count));
  }
  check_range("--port", hosts.port, 1,
              UINT16_MAX + 1 - count - (hosts.first_worker_port() - hosts.port));
}

/// It leaves out the files, which may have changed when a host returns.
JobIdentity identify_job(const HostList& hosts, const JobOptions& options) {
  const auto digest = [](const std::vector<std::string>& words) {
    const std::string text = fmt::format("{}", fmt::join(words, std::string_view("\0", 1)));
    return scramble(checksum(std::as_bytes(std::span(text))));
  };
  std::vector<std::string> program = options.program;
  std::erase(program, hosts.self);
  if (const std::string& name = options.worker.command.name; !name.empty()) program = {"", name};
  std::vector<std::string> listed = hosts.hosts;
  std::ranges::sort(listed);
  const fs::path folder =
      options.folder.empty() ? ""
                             : (fs::absolute(options.folder) / "").lexically_normal().parent_path();
  return {.command = digest(program), .hosts = digest(listed), .folder = folder};
}

std::vector<Settings> lay_out_host(const StoreFolder& folder, const HostList& hosts,
                                   const JobOptions& options) {
  const int count = int(folder.choose_shape(options).size());
  check_workers_fit(count, hosts);
  Settings common = settings_for_launch(options, count);
  common.launch = folder.new_launch();
  common.inputs = describe_inputs(options, hosts.self);
  common.listed_hosts = identify_job(hosts, options).hosts;
  common.machine = common.host = hosts.self;
  common.expected_workers = count * hosts.hosts.size();
  common.expected_machines = std::max(hosts.hosts.size(), hosts.order() + 1);

  std::vector<Settings> workers(count, common);
  for (int index = 0; index < count; ++index) {
    Settings& worker = workers[index];
    worker.name = fmt::format("{}/{}", hosts.self, index);
    worker.start_order = hosts.order() * count + index;
    worker.port = hosts.first_worker_port() + index;
    worker.launcher_port = hosts.port;
    worker.data_folder = folder.path() / fmt::format("worker-{}", index);
  }
  workers.front().folder_place = folder.place();
  return workers;
}

/// Each worker keeps a connection to two of the ledger's members, and the proxy in front of a
/// member takes two descriptors for it.
uint64_t descriptors_needed(const HostList& hosts, const JobOptions& options) {
  const uint64_t count = hosts.hosts.size();
  const uint64_t workers = count * options.workers.value_or(1);
  const uint64_t marks = options.workers.value_or(1);
  return 2 * count + marks + 4 * workers / wanted_voters(int(count));
}

/// Checks etcd's ports too, because any host may be given a member later, in the middle of a
/// recovery. It waits a little, because the children of a killed launcher may still hold theirs.
void wait_for_ports(RealLoop& loop, const HostList& hosts, int last_port) {
  const Time deadline = loop.now() + kTimeToFreePorts;
  for (int port = hosts.port; port <= last_port;) {
    try {
      probe_port({.host = hosts.self, .port = uint16_t(port)});
      ++port;
    } catch (const UsageError&) {
      if (loop.now() >= deadline) throw;
      std::this_thread::sleep_for(20ms);
    }
  }
}

LedgerAgent::Options agent_options(const HostList& hosts, const JobOptions& options,
                                   const StoreFolder& folder,
                                   const std::vector<Settings>& workers) {
  return {
      .hosts = hosts.hosts,
      .self = hosts.self,
      .rack = options.worker.rack,
      .job = identify_job(hosts, options),
      .may_be_new = options.may_be_new,
      .rebuild = options.rebuild_ledger,
      .may_go_back = options.worker.checkpoint.may_go_back,
      .failure_timeout = options.worker.failure_timeout,
      .adapts_timeouts = options.worker.adapts_timeouts,
      .start_timeout = options.worker.start_timeout,
      .unavailable_timeout = options.worker.unavailable_timeout,
      .new_advice = new_store_advice(options),
      .rebuild_advice =
          [&options, &workers, advice = std::string()]() mutable {
            // It reads the disks, and is asked for in every round.
            if (advice.empty()) advice = rebuild_advice(options, workers);
            return advice;
          },
      .move_aside_command = move_aside_command(folder.path()),
      .open_ports_command = fmt::format(
          "firewall-cmd --add-port={0}-{1}/tcp && firewall-cmd --permanent --add-port={0}-{1}/tcp",
          hosts.etcd_client_url(hosts.self).port, hosts.etcd_peer_url(hosts.self).port)};
}

/// Lives on the loop.
class HostLauncher final : LedgerAgent::Workers {
 public:
  HostLauncher(RealLoop& loop, const HostList& hosts, const JobOptions& options,
               const StoreFolder& folder, const std::vector<Settings>& workers,
               std::promise<Outcome>& outcome)
      : loop_(loop),
        hosts_(hosts),
        options_(options),
        promise_(outcome),
        first_worker_(workers.front()),
        folder_(loop, folder.path(), workers),
        env_(loop, hosts, workers.front(), folder_),
        supervisor_(loop, options, folder.path(), workers,
                    [this](Settings& settings) { refresh(settings); }),
        signals_(loop, [this](int number) { stop(number); }),
        server_(loop, hosts.launcher_url(hosts.self), tls_from_secret(options.worker.secret),
                [this](std::string_view path) { return answer(path); },
                {kRelayPath, [this](std::string request) { return relay(std::move(request)); }}),
        agent_(loop, env_, *this, agent_options(hosts, options, folder, workers)),
        other_hosts_(loop, env_, agent_, workers.front()),
        drain_(loop, agent_, supervisor_, folder.path(), [this] {
          Settings settings = first_worker_;
          refresh(settings);
          return settings;
        }) {
    supervisor_.on_running([this] { folder_.note_caught_up(); });
    supervisor_.watch_folder([this, &folder] {
      folder.restore_own_files();
      folder_.restore();
      if (noting_.empty()) noting_.spawn(note_emptiness());
    });
    scope_.spawn(run());
  }

  /// For a host that knows that its run has succeeded. It only offers its disks for a while, since
  /// hosts that have missed the run's end learn of it by an opening.
  void leave_if_alone() { leaving_.spawn(leave_unless_store_is_opened()); }

 private:
  enum class Stage { finding_ledger, working, concluding, lingering, done };

  Task<> run() {
    co_await wait_for_ledger();
    drain_.serve_requests();
    for (const fs::path folder : agent_.folders_of_hosts()) {
      if (!folder.empty()) recall_starts(folder / first_worker_.host, first_worker_);
    }
    stage_ = Stage::working;
    workers_started_ = loop_.now();
    outcome_ = co_await supervisor_.run(&other_hosts_);
    reopening_.clear();
    stage_ = Stage::concluding;
    if (supervisor_.is_drained()) co_return co_await leave_as_drained();
    if (!stopping_) co_await note_ending();
    // A host that has only just joined needs the ledger too, to learn that the job has succeeded.
    if (outcome_.exit_code == 0 && !stopping_) co_await agent_.update_known_hosts();
    stage_ = Stage::lingering;
    if (!stopping_) co_await linger();
    if (supervisor_.is_drained()) co_await drain_.leave();
    finish();
  }

  Task<> leave_as_drained() {
    co_await drain_.leave();
    if (supervisor_.is_welcome()) {
      monitoring::announce(LogLevel::info, "this host is drained, and the job goes on without it");
    } else {
      outcome_ = {.exit_code = 2,
                  .cause = "this host has been drained. To take it back, start it with --rejoin"};
    }
    finish();
  }

  Task<> leave_unless_store_is_opened() {
    co_await sleep(loop_, kTimeToTellOfSuccess);
    if (stage_ != Stage::finding_ledger) co_return;
    announce_nothing_to_do(options_);
    supervisor_.note_no_start(outcome_);
    scope_.clear();
    finish();
  }

  Task<> wait_for_ledger() {
    const std::function<Task<bool>()> is_worth_waiting = [this] {
      return other_hosts_.is_worth_waiting();
    };
    co_await agent_.wait_until_ready(is_worth_waiting);
    // An opening that had this host's offer has done so already.
    if (folder_.was_renamed() && !agent_.remembers_opening()) co_await drain_.disown_drain();
    if (options_.rejoins) co_await drain_.rejoin();
  }

  bool are_running() const override { return supervisor_.is_in_working_generation(); }
  bool is_job_over() const override { return supervisor_.job_is_over(); }
  bool have_found_slow(const std::string& host) const override {
    return supervisor_.monitor().is_sick(host);
  }
  bool have_seen_drain_of(const std::string& host) const override {
    return supervisor_.monitor().is_drained(host);
  }

  Task<> stop_for_opening() override {
    if (stage_ != Stage::working) co_return;
    reopening_.clear();
    reopening_.spawn(resume_with_new_ledger());
    co_await supervisor_.suspend();
  }

  std::optional<GoingBack> look_for_way_back() override {
    const std::optional<checkpoint::Head> head = supervisor_.look_at_head();
    return head ? std::optional(going_back_by(*head)) : std::nullopt;
  }
  void go_back() override { supervisor_.go_back(); }

  Task<> resume_with_new_ledger() {
    try {
      co_await wait_for_ledger();
      supervisor_.resume();
    } catch (const std::exception& error) {
      supervisor_.give_up(error.what());
    }
  }

  /// Two disks may be lost, one commit apart. An opening must know that they were not lost
  /// together.
  Task<> note_emptiness() {
    try {
      const std::optional<std::string> identity =
          folder_.find_new_emptiness(agent_.binding().number);
      if (!identity) co_return;
      const wire::LedgerRecord record = co_await env_.read_record(agent_.binding());
      if (folder_.find_new_emptiness(agent_.binding().number) == identity)
        folder_.note_emptiness(*identity, {record.incarnation().number(), record.commit_epoch()});
    } catch (const std::exception&) {
      // The next look at the folder tries again.
    }
  }

  /// The ledger ends with the job, so the next opening learns from the hosts how that has ended.
  Task<> note_ending() {
    try {
      const wire::LedgerRecord record =
          co_await within(loop_, kMemberLimit, env_.read_record(agent_.binding()));
      if (record.state() == wire::LedgerRecord::ENDED && record.launches().empty())
        agent_.note_ending(ending_of(record));
    } catch (const std::exception&) {
      // Unless another host knows better, the job then counts as stopped.
    }
  }

  void refresh(Settings& worker) {
    worker.is_marked = folder_.is_marked() || agent_.remembers_opening();
    worker.mark_series = folder_.mark_series();
    worker.has_opening = agent_.has_opening();
    env_.point_at(agent_.binding(), worker);
    worker.inputs.left_behind = first_worker_.inputs.left_behind;
    if (!relay_ || !relay_->serves(worker.etcd_cluster_id, worker.etcd_prefix)) open_relay();
  }

  void open_relay() {
    Settings settings = first_worker_;
    env_.point_at(agent_.binding(), settings);
    const std::optional<size_t> parent = relay_parent(hosts_.order());
    relay_ = std::make_shared<Relay>(
        loop_, settings, parent ? hosts_.launcher_url(hosts_.hosts[*parent]).text() : "");
  }

  /// Another host's workers may start a moment before this host's.
  Task<std::string> relay(std::string request) {
    const Time deadline = loop_.now() + kMemberLimit;
    while (!relay_ && loop_.now() < deadline) co_await sleep(loop_, kLingerPoll);
    const std::shared_ptr<Relay> relay = relay_;  // An opening may replace it meanwhile.
    if (!relay) throw std::runtime_error("this host has no ledger yet");
    co_return co_await relay->answer(std::move(request));
  }

  /// Stays while other hosts' workers of this job may need this host's member of the ledger.
  Task<> linger() {
    const Time since = loop_.now();
    // If only this host's workers were lost, the job may go on for hours.
    Time deadline = supervisor_.job_is_over()
                        ? since + 2 * options_.worker.failure_timeout + kLingerMargin
                        : Time::max();
    // A silent host may only be cut off, perhaps for a moment.
    const Duration timeout = options_.worker.unavailable_timeout;
    const Duration patience = supervisor_.job_is_over() ? kLingerMargin : timeout;
    // Another host's workers may exit, and the next job may start there, well before this host's
    // workers have exited. A launcher that started after this time belongs to the next job.
    const Time next_job_from =
        supervisor_.job_is_over() ? supervisor_.last_seen_running().value_or(since) : since;
    std::vector<std::string> unchecked = agent_.known_hosts();
    std::map<std::string, Time> may_be_silent_until;
    while (!unchecked.empty() && agent_.is_needed_by_others() && loop_.now() < deadline) {
      const auto batch = unchecked.end() - std::min(std::ssize(unchecked), kLingerBatch);
      const std::vector<std::string> asked(batch, unchecked.end());
      unchecked.erase(batch, unchecked.end());
      const Time asked_at = loop_.now();
      const LedgerEnv::PollOptions options;
      const std::vector<LauncherStatus> answers = co_await env_.poll(asked, options);
      const size_t before = unchecked.size();
      for (const LauncherStatus& answer : answers) {
        // Don't wait for a launcher of the next job, which is itself waiting for this host.
        const bool shares_ledger = answer.binding.ledger == agent_.binding().ledger;
        const Time too_young = shares_ledger ? next_job_from : *workers_started_;
        if (!answer.busy || asked_at - answer.age_ms * 1ms >= too_young) continue;
        unchecked.push_back(answer.host);
        // Only the ledger can tell that host that the job has succeeded.
        const bool awaits_news = shares_ledger && answer.lacks_ledger && outcome_.exit_code == 0;
        if (awaits_news) deadline = std::max(deadline, since + timeout);
        may_be_silent_until[answer.host] = asked_at + (awaits_news ? timeout : patience);
      }
      for (const std::string& host : asked) {
        const Time limit = may_be_silent_until.try_emplace(host, since + patience).first->second;
        if (find_host(answers, host) == nullptr && !env_.has_refused(host) && asked_at < limit)
          unchecked.push_back(host);
      }
      if (unchecked.size() > before) co_await sleep(loop_, kLingerPoll);
    }
  }

  void stop(int signal) {
    stopping_ = true;
    if (stage_ == Stage::working) return supervisor_.stop(signal);
    if (stage_ == Stage::finding_ledger) {
      outcome_ = stopped_by(signal, options_);
      supervisor_.note_no_start(outcome_);
    }
    scope_.clear();
    finish();
  }

  void finish() {
    if (std::exchange(stage_, Stage::done) != Stage::done) promise_.set_value(outcome_);
  }

  monitoring::Status job_status() const {
    monitoring::Status status = supervisor_.monitor().status();
    status.set_aside = find_set_aside(fs::path(first_worker_.data_folder).parent_path());
    return status;
  }

  HttpServer::Page answer(std::string_view path) {
    if (path == kStatusPath) return {to_line(job_status())};
    if (path == kEndpointsPath) {
      Settings settings;
      env_.point_at(agent_.binding(), settings);
      return {Json(settings.etcd_endpoints).dump()};
    }
    LauncherStatus status = agent_.answer(parse_poll(path));
    status.busy = stage_ < Stage::lingering;
    if (status.offer.disks_size() != 0) status.empty_since = folder_.empty_since();
    if (!status.busy) status.offer.clear_workers();
    status.is_at_work = stage_ == Stage::working && supervisor_.is_at_work();
    status.lacks_ledger = stage_ == Stage::working && supervisor_.lacks_ledger();
    const monitoring::Summary seen(supervisor_.monitor().status());
    status.generation = seen.foremost.generation;
    status.epoch = seen.foremost.epoch;
    status.is_welcome = supervisor_.is_welcome();
    status.job_is_over = supervisor_.job_is_over();
    if (workers_started_) status.workers_age_ms = 1 + (loop_.now() - *workers_started_) / 1ms;
    return {encode_status(status)};
  }

  RealLoop& loop_;
  const HostList& hosts_;
  const JobOptions& options_;
  std::promise<Outcome>& promise_;
  Settings first_worker_;
  std::optional<Time> workers_started_;
  Stage stage_ = Stage::finding_ledger;
  bool stopping_ = false;
  Outcome outcome_;

  HostFolder folder_;
  RealLedgerEnv env_;
  std::shared_ptr<Relay> relay_;
  Supervisor supervisor_;
  StopSignals signals_;
  HttpServer server_;
  LedgerAgent agent_;
  OtherHosts other_hosts_;
  HostDrain drain_;
  Scope noting_;
  Scope reopening_;
  Scope leaving_;
  Scope scope_{[this](std::exception_ptr error) {
    if (stage_ == Stage::finding_ledger) supervisor_.note_no_start(outcome_of(error));
    stage_ = Stage::done;
    promise_.set_exception(std::move(error));
  }};
};

/// Lays out `workers`, and runs them.
Outcome run_in(const StoreFolder& folder, const HostList& hosts, const JobOptions& options,
               std::vector<Settings>& workers) {
  bool has_run_succeeded = false;
  noting_refusal(options, folder.path(), [&] {
    if (!options.worker.shared_disk) check_disk_is_own(folder.path(), hosts.self, hosts.hosts);
    if (hosts.hosts != std::vector{hosts.self}) {
      check_media(folder.path(), options.worker);
      check_is_on_a_volume(folder.path());
    }
    if (!options.worker.shared_disk && !options.folder.empty()) revoke_grants_in(options.folder);
    workers = lay_out_host(folder, hosts, options);
    check_older_store(folder.path(), workers);
    if (!options.folder.empty())
      has_run_succeeded = note_start(folder.path(), options.program, workers);
  });

  if (hosts.hosts.size() == 2 && hosts.order() == 0) {
    monitoring::announce(LogLevel::warning,
                         "with two hosts, losing one for good may take --rebuild-ledger");
  }

  std::promise<Outcome> outcome;
  RealLoop loop;
  std::optional<HostLauncher> launcher;
  const Finally end([&] { loop.enter([&] { launcher.reset(); }); });
  std::future<Outcome> ended = outcome.get_future();
  noting_refusal(options, folder.path(), [&] {
    wait_for_ports(loop, hosts, workers.back().port);
    loop.enter([&] {
      launcher.emplace(loop, hosts, options, folder, workers, outcome);
      if (has_run_succeeded && !has_run_to_finish_in_checkpoint(options.worker))
        launcher->leave_if_alone();
    });
  });
  return ended.get();
}

}  // namespace

int run_on_host(const HostList& hosts, JobOptions options) {
  options.default_workers = 1;
  options.machines = 1;
  options.is_on_several_hosts = true;
  options.hosts = hosts.hosts;
  check_options(options);
  if (options.rebuild_ledger && hosts.order() == hosts.hosts.size()) {
    throw UsageError("with --rebuild-ledger, every host must be in --hosts");
  }
  // This must come before the folder remembers its number of workers, which can then only grow.
  if (options.workers) check_workers_fit(*options.workers, hosts);
  raise_descriptor_limit(descriptors_needed(hosts, options));
  if (!options.folder.empty() && holds_store(options.folder)) {
    throw UsageError(
        fmt::format("{} holds a store of one host, made without --hosts", options.folder));
  }
  // A folder for each host, in case --dir is on a file system that they share.
  if (!options.folder.empty())
    take_folder_of_former_name(options.folder, hosts, options.worker.shared_disk);
  const StoreFolder folder(options.folder, hosts.self);
  std::vector<Settings> workers;
  const Outcome outcome = run_in(folder, hosts, options, workers);
  if (outcome.exit_code == 0) folder.keep_shape();
  return conclude(outcome);
}

}  // namespace epocharray
