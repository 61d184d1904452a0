#include "launcher/hosts/host_drain.h"

#include "ledger/backends/open_ledger.h"
#include "ledger/record/drains.h"
#include "ledger/record/ledger_client.h"
#include "monitoring/display/console.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollPeriod = 100ms;

Task<> end_own_drain(LedgerClient& ledger, std::string host) {
  co_await ledger.refresh();
  const LedgerClient::Change change = [&](wire::LedgerRecord& record) {
    return end_drain(record, host);
  };
  co_await ledger.update(change);
}

}  // namespace

/// A client of the ledger that the launcher belongs to at present.
class HostDrain::Link {
 public:
  Link(RealLoop& loop, Settings settings)
      : context_{loop, std::move(settings),
                 [](LogLevel level, const std::string& line) {
                   monitoring::announce(level, line);
                 }},
        backend_(open_ledger(loop, context_.settings)),
        ledger_(context_, *backend_) {}

  LedgerClient& ledger() { return ledger_; }
  const std::string& host() const { return context_.settings.machine; }

 private:
  Context context_;
  std::unique_ptr<Ledger> backend_;
  LedgerClient ledger_;
};

HostDrain::HostDrain(RealLoop& loop, LedgerAgent& agent, Supervisor& supervisor,
                     const std::filesystem::path& folder, std::function<Settings()> settings)
    : loop_(loop),
      agent_(agent),
      supervisor_(supervisor),
      request_(folder),
      settings_(std::move(settings)) {
  request_.forget();
}

Task<bool> HostDrain::while_ledger_lasts(Task<> task) {
  const uint64_t ledger = agent_.binding().ledger;
  TaskGroup running(loop_);
  running.spawn(std::move(task));
  bool is_done = false;
  while (!is_done && agent_.binding().ledger == ledger)
    is_done = co_await running.wait_for(kPollPeriod);
  co_return is_done;
}

Task<> HostDrain::rejoin() {
  for (bool is_done = false; !is_done && !request_.is_open();)
    is_done = co_await try_to_end_drain();
}

Task<> HostDrain::disown_drain() {
  for (bool is_done = false; !is_done;) is_done = co_await try_to_end_drain();
}

Task<bool> HostDrain::try_to_end_drain() {
  co_await agent_.wait_until_ready();
  Link link(loop_, settings_());
  co_return co_await while_ledger_lasts(end_own_drain(link.ledger(), link.host()));
}

/// A new ledger knows of no drain that was under way, so a request stays open until it is answered.
Task<> HostDrain::serve_forever() {
  while (!supervisor_.is_drained()) {
    co_await sleep(loop_, kPollPeriod);
    if (agent_.binding().ledger == 0 || !request_.is_open()) continue;
    try {
      Link link(loop_, settings_());
      co_await while_ledger_lasts(drain(link));
    } catch (const std::exception& error) {
      monitoring::announce(LogLevel::warning, std::string("the drain is held up: ") + error.what());
    }
    agent_.set_leaving(supervisor_.is_drained());
  }
}

Task<> HostDrain::drain(Link& link) {
  LedgerClient& ledger = link.ledger();
  if (supervisor_.job_is_over()) co_return request_.refuse("the job has ended");
  co_await ledger.refresh();
  const LedgerClient::Change ask = [&](wire::LedgerRecord& record) {
    return ask_to_drain(record, link.host(), Leave::for_good);
  };
  co_await ledger.update(ask);
  monitoring::announce(LogLevel::info,
                       "draining this host, which takes the job's next two commits");
  while (!has_left(ledger.record(), link.host())) {
    const wire::Drain* drain = find_drain(ledger.record(), link.host());
    if (drain == nullptr) co_return;
    if (drain->state() == wire::Drain::REFUSED) {
      monitoring::announce(LogLevel::warning, "this host is not drained: " + drain->refusal());
      co_return request_.refuse(drain->refusal());
    }
    // The ledger's member is replaced while the copies move.
    agent_.set_leaving(drain->state() != wire::Drain::ASKED);
    co_await sleep(loop_, kPollPeriod);
    co_await ledger.try_refresh();
  }
  supervisor_.note_drained();
}

Task<> HostDrain::leave() {
  scope_.clear();
  agent_.set_leaving(true);
  const Time deadline = loop_.now() + settings_().unavailable_timeout;
  while (!agent_.may_leave()) {
    if (loop_.now() >= deadline) {
      const std::string why =
          "its copies have moved, but the other hosts have not removed its member of the ledger";
      request_.refuse(why);
      throw std::runtime_error("this host is not drained: " + why);
    }
    co_await sleep(loop_, kPollPeriod / 4);
  }
  request_.grant();
}

}  // namespace epocharray
