// Asking a job's launchers what their workers are doing.
#pragma once

#include "launcher/hosts/host_list.h"
#include "monitoring/status/status.h"
#include "platform/https/http_client.h"

namespace epocharray {

constexpr const char* kStatusPath = "/status";

/// Keeps its connections from one call to the next. Use it from one thread.
class StatusClient {
 public:
  StatusClient(HostList hosts, const std::string& secret);
  ~StatusClient();

  /// The merged status of all hosts that answer. If none does, the result has no workers.
  monitoring::Status ask_all();

 private:
  Task<> gather(monitoring::Status& all);
  Task<> ask(std::string host, monitoring::Status& all);

  const HostList hosts_;
  RealLoop loop_;
  std::optional<HttpClient> http_;
};

}  // namespace epocharray
