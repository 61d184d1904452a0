#include "launcher/local_cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <set>
#include <thread>

#include "base/free_space.h"
#include "launcher/link/starts.h"
#include "launcher/link/store_folder.h"
#include "launcher/lost_ledger.h"
#include "launcher/older_store.h"
#include "launcher/process.h"
#include "launcher/superseded_disks.h"
#include "monitoring/display/console.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

void announce_shape(const std::vector<Settings>& workers, const StoreFolder& folder) {
  std::set<std::string> machines;
  for (const Settings& worker : workers) machines.insert(worker.machine);
  monitoring::announce(
      LogLevel::info,
      machines.size() == 1
          ? fmt::format("{} worker(s) on one machine, so {} keeps only one copy", workers.size(),
                        folder.path().string())
          : fmt::format("{} workers on {} pretend machines, which share the disk of {}",
                        workers.size(), machines.size(), folder.path().string()));
}

void announce_resources(const std::vector<Settings>& workers, const StoreFolder& folder) {
  const Settings& each = workers.front();
  monitoring::announce(
      LogLevel::info,
      fmt::format("using {} workers, each with {} thread(s) and {} of cache, and {} of their data "
                  "in {} (see "
                  "--workers, --threads, --cache, --machines and --dir)",
                  workers.size(), each.threads, format_size(each.cache_bytes),
                  each.expected_machines > 1 ? "two copies" : "one copy", folder.path().string()));
}

constexpr Duration kWayBackPeriod = 250ms;

/// For a store whose last launcher has ended on its way back to a checkpoint.
void finish_going_back(const std::vector<Settings>& workers) {
  const DiskStanding standing = standing_of(workers);
  if (!standing.is_given_up) return;
  if (!standing.going_back.survivors.empty()) erase_folder(workers.front().ledger_folder);
  leave_given_up_store(workers);
}

/// The part that lives on the loop.
struct Running {
  Running(RealLoop& loop, const JobOptions& options, const StoreFolder& folder,
          std::vector<Settings> workers, std::promise<Outcome>& outcome)
      : first_worker(workers.front()),
        ledger_watch(first_worker.ledger_folder),
        supervisor(loop, options, folder.path(), std::move(workers)),
        signals(loop, [this](int number) { supervisor.stop(number); }) {
    supervisor.watch_folder([this, &folder] {
      ledger_watch.check();
      folder.restore_own_files();
    });
    scope.spawn(run(folder, outcome));
    if (first_worker.checkpoint.may_go_back) scope.spawn(go_back_when_told(loop));
  }
  /// The ledger goes before the disks, which tell a later launcher what is left to do. It can be
  /// rebuilt from them.
  Task<> go_back_when_told(RealLoop& loop) try {
    for (uint64_t heeded = 0; !supervisor.job_is_over();) {
      co_await sleep(loop, kWayBackPeriod);
      if (supervisor.is_in_working_generation()) continue;
      const std::optional<checkpoint::Head> head = supervisor.look_at_head();
      if (!head || !head->is_going_back() || head->launch != first_worker.launch ||
          std::exchange(heeded, head->number) == head->number)
        continue;
      co_await supervisor.suspend();
      erase_folder(first_worker.ledger_folder);
      ledger_watch = LedgerWatch(first_worker.ledger_folder);
      supervisor.go_back();
      supervisor.resume();
    }
  } catch (const std::runtime_error& error) {
    supervisor.give_up(error.what());
  }
  Task<> run(const StoreFolder& folder, std::promise<Outcome>& promise) {
    const Outcome outcome = co_await supervisor.run();
    if (outcome.exit_code == 0) folder.keep_shape();
    promise.set_value(outcome);
  }

  const Settings first_worker;
  LedgerWatch ledger_watch;
  Supervisor supervisor;
  StopSignals signals;
  Scope scope;
};

}  // namespace

struct LocalCluster::State {
  explicit State(const std::string& path) : folder(path) {}

  StoreFolder folder;
  std::promise<Outcome> promise;
  std::shared_future<Outcome> outcome = promise.get_future();
  RealLoop loop;
  std::optional<Running> running;
};

LocalCluster::LocalCluster(const JobOptions& options) {
  heed_file_size_limit();
  check_options(options);
  check_is_for_one_host(options.folder);
  state_ = std::make_unique<State>(options.folder);
  noting_refusal(options, state_->folder.path(), [&] {
    std::vector<Settings> workers = lay_out_workers(state_->folder, options);
    check_older_store(state_->folder.path(), workers);
    if (options.worker.checkpoint.may_go_back) finish_going_back(workers);
    if (is_in_the_way_of_restore(workers)) {
      erase_folder(workers.front().ledger_folder);
      set_disks_aside(workers);
    }
    prepare_local_ledger(options, workers);
    if (!options.folder.empty()) note_start(state_->folder.path(), options.program, workers);
    if (!options.quiet) announce_shape(workers, state_->folder);
    if (options.announces_resources) announce_resources(workers, state_->folder);
    state_->loop.enter([&] {
      state_->running.emplace(state_->loop, options, state_->folder, std::move(workers),
                              state_->promise);
    });
  });
}

LocalCluster::~LocalCluster() {
  state_->loop.enter([&] { state_->running.reset(); });
}

const std::filesystem::path& LocalCluster::folder() const { return state_->folder.path(); }

std::vector<WorkerStatus> LocalCluster::workers() const {
  return state_->loop.enter([&] { return state_->running->supervisor.status(); });
}

void LocalCluster::destroy_machine(int machine) {
  const std::string name = machine_name(machine);
  state_->loop.enter([&] { state_->running->supervisor.abandon(name); });
  const auto runs_there = [&](const WorkerStatus& worker) {
    return worker.pid != 0 && worker.settings.machine == name;
  };
  while (std::ranges::any_of(workers(), runs_there)) std::this_thread::sleep_for(5ms);
  std::filesystem::remove_all(folder() / name);
}

bool LocalCluster::wait_for(Duration limit) const {
  return state_->outcome.wait_for(limit) == std::future_status::ready;
}

Outcome LocalCluster::wait() const { return state_->outcome.get(); }

int run_locally(const JobOptions& options) {
  std::optional<LocalCluster> cluster(options);
  const Outcome outcome = cluster->wait();
  cluster.reset();
  return conclude(outcome);
}

}  // namespace epocharray
