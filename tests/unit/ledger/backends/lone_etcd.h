// A real etcd of one member, kept as a launcher keeps it, on a loopback address of its own.
#pragma once

#include <fmt/format.h>

#include <future>

#include "launcher/hosts/real_ledger_env.h"
#include "launcher/link/secret.h"
#include "ledger/agent/ledger_agent.h"
#include "ledger/backends/etcd_ledger.h"
#include "platform/https/http_server.h"

namespace epocharray {

class LoneEtcd {
 public:
  explicit LoneEtcd(const std::filesystem::path& folder) {
    const uint64_t bits = random_id();
    hosts_.self =
        fmt::format("127.{}.{}.{}", bits % 250 + 1, (bits >> 8) % 250, (bits >> 16) % 250);
    hosts_.hosts = {hosts_.self};
    settings_.secret = generate_secret();
    settings_.data_folder = folder / "worker-0";
    std::promise<void> usable;
    loop_.enter([&] { parts_.emplace(*this, folder, usable); });
    usable.get_future().wait();
  }
  ~LoneEtcd() {
    loop_.enter([&] { parts_.reset(); });
  }

  Settings worker_settings() const { return settings_; }
  /// Runs `work` on the launcher's loop, again and again until it does not throw.
  template <class Work>
  void insist_on(Work work) {
    std::promise<void> done;
    const auto repeat = [&]() -> Task<> {
      for (bool is_done = false; !is_done;) {
        try {
          co_await work(loop_, parts_->env.local_etcd(settings_.etcd_cluster_id));
          is_done = true;
        } catch (const std::runtime_error&) {
          // On a busy host a call may run out of time.
        }
      }
      done.set_value();
    };
    loop_.enter([&] { parts_->scope.spawn(repeat()); });
    done.get_future().wait();
    loop_.enter([] {});  // The task has ended then.
  }

 private:
  struct Parts final : LedgerAgent::Workers {
    Parts(LoneEtcd& etcd, const std::filesystem::path& folder, std::promise<void>& usable)
        : workers{etcd.settings_},
          host_folder(etcd.loop_, folder, workers),
          env(etcd.loop_, etcd.hosts_, workers[0], host_folder),
          server(etcd.loop_, etcd.hosts_.launcher_url(etcd.hosts_.self),
                 tls_from_secret(etcd.settings_.secret),
                 [this, &etcd](std::string_view path) -> HttpServer::Page {
                   if (path == kEndpointsPath) return {Json(etcd.settings_.etcd_endpoints).dump()};
                   return {encode_status(agent.answer(parse_poll(path)))};
                 }),
          agent(etcd.loop_, env, *this,
                {.hosts = etcd.hosts_.hosts,
                 .self = etcd.hosts_.self,
                 .start_timeout = etcd.settings_.start_timeout,
                 .unavailable_timeout = etcd.settings_.unavailable_timeout}) {
      scope.spawn(tell_when(etcd.loop_, etcd.settings_, usable));
    }
    bool are_running() const override { return true; }
    bool is_job_over() const override { return true; }
    Task<> stop_for_opening() override { co_return; }
    Task<> tell_when(RealLoop& loop, Settings& settings, std::promise<void>& usable) {
      co_await agent.wait_until_ready();
      env.point_at(agent.binding(), settings);
      // Tests bring their own records.
      EtcdClient client(loop, tls_from_secret(settings.secret));
      client.set_endpoints(settings.etcd_endpoints);
      const Json request = etcd::get(settings.etcd_prefix + "/record");
      co_await client.call("kv/deleterange", request);
      usable.set_value();
    }

    std::vector<Settings> workers;
    HostFolder host_folder;
    RealLedgerEnv env;
    HttpServer server;
    LedgerAgent agent;
    Scope scope;
  };

  HostList hosts_;
  Settings settings_;
  RealLoop loop_;
  std::optional<Parts> parts_;
};

}  // namespace epocharray
