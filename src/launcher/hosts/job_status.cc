#include "launcher/hosts/job_status.h"

#include <algorithm>
#include <future>

#include "launcher/process.h"

namespace epocharray {
namespace {

constexpr size_t kAskedAtOnce = 32;
constexpr Duration kTimeout = std::chrono::seconds(2);
constexpr uint64_t kReservedDescriptors = 64;

Task<> fulfil(Task<> task, std::promise<void>& done) {
  co_await task;
  done.set_value();
}

}  // namespace

StatusClient::StatusClient(HostList hosts, const std::string& secret) : hosts_(std::move(hosts)) {
  raise_descriptor_limit(hosts_.hosts.size() + kReservedDescriptors);
  http_.emplace(loop_, tls_from_secret(secret), hosts_.hosts.size());
}

StatusClient::~StatusClient() {
  loop_.enter([this] { http_.reset(); });
}

monitoring::Status StatusClient::ask_all() {
  monitoring::Status all;
  std::promise<void> done;
  Scope scope;
  loop_.enter([&] { scope.spawn(fulfil(gather(all), done)); });
  done.get_future().wait();
  loop_.enter([&] { scope.clear(); });
  std::ranges::sort(all.silent_hosts);
  std::ranges::stable_sort(all.workers, {}, [](const monitoring::WorkerState& worker) {
    return worker.name.substr(0, worker.name.find('/'));
  });
  return all;
}

Task<> StatusClient::gather(monitoring::Status& all) {
  TaskGroup asking(loop_);
  for (const std::string& host : hosts_.hosts) {
    co_await asking.wait(kAskedAtOnce - 1);
    asking.spawn(ask(host, all));
  }
  co_await asking.wait();
}

Task<> StatusClient::ask(std::string host, monitoring::Status& all) {
  std::optional<monitoring::Status> status;
  try {
    const Url url = hosts_.launcher_url(host);
    const HttpClient::Limits limits{kTimeout, kTimeout};
    const HttpResponse response = co_await http_->post(url, kStatusPath, "{}", limits);
    status = monitoring::parse_status(response.body);
  } catch (const std::runtime_error&) {
    // Down, cut off, or of a job with another secret.
  }
  if (status) {
    all.add_host(std::move(*status));
  } else {
    all.silent_hosts.push_back(std::move(host));
  }
}

}  // namespace epocharray
