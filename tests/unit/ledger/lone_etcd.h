// A real etcd of one member, kept as a launcher keeps it, on a loopback address of its own.
#pragma once

#include <fmt/format.h>

#include <future>

#include "hosts/ledger_tie.h"
#include "https/http_server.h"
#include "launch/secret.h"

namespace epocharray {

class LoneEtcd {
 public:
  explicit LoneEtcd(const std::filesystem::path& folder) {
    const uint64_t bits = random_id();
    hosts_.self =
        fmt::format("127.{}.{}.{}", bits % 250 + 1, (bits >> 8) % 250, (bits >> 16) % 250);
    hosts_.hosts = {hosts_.self};
    settings_.secret = generate_secret();
    std::promise<void> usable;
    loop_.enter([&] { parts_.emplace(*this, folder, usable); });
    usable.get_future().wait();
  }
  ~LoneEtcd() {
    loop_.enter([&] { parts_.reset(); });
  }

  Settings worker_settings() const {
    Settings settings = settings_;
    settings.etcd_endpoints = {hosts_.etcd_client_url(hosts_.self).text()};
    settings.etcd_prefix = "test";
    settings.launcher_url = hosts_.launcher_url(hosts_.self).text();
    return settings;
  }

 private:
  struct Parts {
    Parts(LoneEtcd& etcd, const std::filesystem::path& folder, std::promise<void>& usable)
        : options{.worker = etcd.settings_},
          tls(tls_from_secret(etcd.settings_.secret)),
          surveyor(etcd.loop_, etcd.hosts_, tls),
          server(
              etcd.loop_, etcd.hosts_.launcher_url(etcd.hosts_.self), tls,
              [this](std::string_view) { return HttpServer::Page{Json(tie.inventory()).dump()}; }),
          tie(etcd.loop_, etcd.hosts_, options, tls, surveyor, folder) {
      scope.spawn(tell_when(usable));
    }
    Task<> tell_when(std::promise<void>& usable) {
      co_await tie.wait_until_usable();
      usable.set_value();
    }

    JobOptions options;
    Tls tls;
    Surveyor surveyor;
    HttpServer server;
    LedgerTie tie;
    Scope scope;
  };

  HostList hosts_;
  Settings settings_;
  RealLoop loop_;
  std::optional<Parts> parts_;
};

}  // namespace epocharray
