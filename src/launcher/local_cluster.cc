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

/// The part that lives on the loop.
struct Running {
  Running(RealLoop& loop, const JobOptions& options, const StoreFolder& folder,
          std::vector<Settings> workers, std::promise<Outcome>& outcome)
      : ledger_watch(workers.front().ledger_folder),
        supervisor(loop, options, folder.path(), std::move(workers)),
        signals(loop, [this](int number) { supervisor.stop(number); }) {
    supervisor.watch_folder([this, &folder] {
      ledger_watch.check();
      folder.restore_own_files();
    });
    scope.spawn(run(folder, outcome));
  }
  Task<> run(const StoreFolder& folder, std::promise<Outcome>& promise) {
    const Outcome outcome = co_await supervisor.run();
    if (outcome.exit_code == 0) folder.keep_shape();
    promise.set_value(outcome);
  }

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
