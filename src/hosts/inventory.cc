#include "hosts/inventory.h"

namespace epocharray {
namespace {

/// More handshakes at once would use up each other's time. With fewer, hosts that are slow to
/// answer a first packet would make a survey of hundreds take a quarter of a minute.
constexpr size_t kAskedAtOnce = 128;

}  // namespace

Surveyor::Surveyor(RealLoop& loop, const HostList& hosts, const Tls& tls)
    : loop_(loop), hosts_(hosts), http_(loop, tls, kAskedAtOnce) {}

Task<std::vector<Inventory>> Surveyor::survey(std::vector<std::string> hosts, Duration patience) {
  std::vector<std::optional<Inventory>> answers(hosts.size());
  TaskGroup asking(loop_);
  for (size_t i = 0; i < hosts.size(); ++i) {
    co_await asking.wait(kAskedAtOnce - 1);
    asking.spawn(ask(hosts[i], patience, answers[i]));
  }
  co_await asking.wait();
  std::vector<Inventory> answered;
  for (std::optional<Inventory>& answer : answers) {
    if (answer) answered.push_back(std::move(*answer));
  }
  co_return answered;
}

Task<> Surveyor::ask(std::string host, Duration patience, std::optional<Inventory>& answer) {
  try {
    const Url url = hosts_.launcher_url(host);
    const HttpClient::Limits limits{patience, patience};
    const HttpResponse response = co_await http_.post(url, "/", "{}", limits);
    auto inventory = nlohmann::json::parse(response.body).get<Inventory>();
    inventory.heard_at = loop_.now();
    // One launcher under two names must not count twice towards a majority.
    if (inventory.host == host) answer = std::move(inventory);
  } catch (const std::exception&) {
    // Down, cut off, not started yet or of another job: all the same to the caller.
  }
}

}  // namespace epocharray
