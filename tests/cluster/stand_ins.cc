// A worker that stands in for those of many hosts, in a job too large for one machine.
//
//     stand_ins HOSTS WORKERS_PER_HOST VIEW_CHANGES
//
// Each stand-in has a real client of the ledger, and gets into generations as a real worker does.
// It has no disk, and talks to no peer. The job's real workers share the pretend hosts among them.
// Each pretend host has a real relay, and those of one process form a tree.
// Each prints how long the start and each view change have taken, and how many members came of it.
// A file named "go.GENERATION" lets the stand-ins leave that generation.
#include <fmt/format.h>
#include <unistd.h>

#include <deque>
#include <filesystem>
#include <list>

#include "cluster/membership/admission.h"
#include "launcher/link/launcher_link.h"
#include "ledger/backends/open_ledger.h"
#include "ledger/backends/relay.h"
#include "platform/https/http_server.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

class NoNetwork final : public Network {
 public:
  explicit NoNetwork(std::string address) : address_(std::move(address)) {}
  std::string address() const override { return address_; }
  void serve(Handler) override {}
  void receive_writes_into(BufferPool*) override {}
  std::unique_ptr<Pending> call(const std::string&, TrafficClass, Packet, Buffer,
                                std::function<void(Outcome)>) override {
    return nullptr;
  }
  void reset() override {}
  void reset_busy() override {}
  void keep_only(const std::set<std::string>&) override {}
  void flush(std::function<void()> done) override { done(); }

 private:
  const std::string address_;
};

struct StandIn {
  StandIn(RealLoop& loop, const Settings& settings)
      : context{loop, settings,
                [](LogLevel, const std::string& line) { fmt::print("{}\n", line); }},
        backend(open_ledger(loop, settings)),
        network(fmt::format("{}:{}", settings.machine, settings.port)) {}

  Task<> join() {
    co_await ledger.refresh();
    co_await ledger.create(kDefaultBlockBytes);
    if (served) {
      const Cause cause{ErrorKind::epoch_aborted, "a test"};
      co_await ledger.start_view_change(*served, cause);
    }
    const bool is_admitted = co_await admission.join();
    if (!is_admitted) throw JobFailed(ledger.record().cause().message());
    served = Generation{ledger.record().generation()};
  }

  Context context;
  const std::unique_ptr<Ledger> backend;
  NoNetwork network;
  LedgerClient ledger{context, *backend};
  Admission admission{context, ledger, network,
                      [](const wire::LedgerRecord&) -> Task<bool> { co_return true; },
                      [](bool) -> Task<bool> { co_return false; }};
  std::optional<Generation> served;
};

/// The part of a launcher that stand-ins use.
struct PretendLauncher {
  PretendLauncher(RealLoop& loop, const Settings& settings, const std::string& parent_url)
      : url(settings.launcher_url),
        relay(loop, settings, parent_url),
        server(loop, Url::parse(url), tls_from_secret(settings.secret),
               [endpoints = Json(settings.etcd_endpoints).dump()](std::string_view) {
                 return HttpServer::Page{endpoints};
               },
               {kRelayPath, std::bind_front(&Relay::answer, &relay)}) {}

  const std::string url;
  Relay relay;
  HttpServer server;
};

/// What the stand-ins have last seen of the ledger, and how many have seen each thing.
std::string describe(const std::list<StandIn>& stand_ins) {
  std::map<std::string, int> counts;
  for (const StandIn& each : stand_ins) {
    const wire::LedgerRecord& record = each.ledger.record();
    const std::string& trouble = each.ledger.trouble();
    ++counts[fmt::format("generation {} in state {}, registered for {} ({})", record.generation(),
                         int{record.state()}, raw(each.admission.registered_for()),
                         trouble.substr(trouble.rfind(':') + 1))];
  }
  std::string text = "waiting:";
  for (const auto& [what, count] : counts) text += fmt::format(" {} at {};", count, what);
  return text;
}

Task<> run(RealLoop& loop, Settings real, int hosts, int each, int view_changes) {
  constexpr int kFirstRelayPort = 20'000;
  std::deque<PretendLauncher> launchers;
  std::list<StandIn> stand_ins;
  Settings settings = real;
  settings.listed_hosts = 0;  // The job is not to wait for the real hosts by name.
  settings.expected_machines = hosts;
  settings.expected_workers = hosts * each;
  for (int host = int(real.start_order); host < hosts; host += int(real.expected_workers)) {
    settings.machine = fmt::format("node{:04}.astro.brackenridge.example.edu", host);
    settings.launcher_url = Url{true, real.host, uint16_t(kFirstRelayPort + host)}.text();
    settings.start_order = host * each;
    const std::optional<size_t> parent = relay_parent(launchers.size());
    launchers.emplace_back(loop, settings, parent ? launchers[*parent].url : "");
    for (int index = 0; index < each; ++index) {
      settings.name = fmt::format("{}/{}", settings.machine, index);
      settings.port = 14703 + index;
      settings.start_order = host * each + index;
      settings.shared_memory = loop.random();
      stand_ins.emplace_back(loop, settings);
    }
  }
  for (int round = 0; round <= view_changes; ++round) {
    const Time began = loop.now();
    TaskGroup joining(loop);
    for (StandIn& stand_in : stand_ins) joining.spawn(stand_in.join());
    for (;;) {
      const bool are_in = co_await joining.wait_for(5s);
      if (are_in) break;
      fmt::print("{}\n", describe(stand_ins));
    }
    const wire::LedgerRecord& record = stand_ins.front().ledger.record();
    fmt::print("generation {} has {} members after {} ms\n", record.generation(),
               record.members_size(), (loop.now() - began) / 1ms);
    const std::string go = fmt::format("go.{}", record.generation());
    while (!std::filesystem::exists(go)) co_await sleep(loop, 20ms);
  }
  report_left();
}

Task<> run_and_exit(Task<> task) {
  try {
    co_await task;
    std::_Exit(0);
  } catch (const std::exception& error) {
    report_failure(error.what());
    std::_Exit(1);
  }
}

}  // namespace
}  // namespace epocharray

int main(int /*argc*/, char** argv) {
  using namespace epocharray;
  setlinebuf(stdout);
  RealLoop loop;
  Scope scope;
  loop.enter([&] {
    scope.spawn(run_and_exit(run(loop, *settings_from_launcher(), std::stoi(argv[1]),
                                 std::stoi(argv[2]), std::stoi(argv[3]))));
  });
  for (;;) pause();
}
