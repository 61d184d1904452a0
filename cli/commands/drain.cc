// drain: takes this host out of a running job, and out of its store.
#include <fmt/format.h>

#include <thread>

#include "base/set_aside.h"
#include "commands.h"
#include "epocharray/errors.hpp"
#include "launcher/hosts/host_list.h"
#include "launcher/link/drain_request.h"
#include "launcher/link/launcher_link.h"
#include "launcher/link/store_folder.h"
#include "options.h"

namespace epocharray::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kExamples =
    R"(Run it on each host that is to leave, while the job runs. It exits with 0 once the store needs
nothing more of that host, and names the host's folder in --dir, which can then be removed.
That takes the job's next two commits, and repeats no phase. A program that calls sync itself gets
EpochAborted twice.
The host then joins a job of this store only with `epocharray run --rejoin`.

Example:
  epocharray drain --dir /scratch/store)";

struct Options {
  std::string folder;
  std::string host;
};

/// A host that has had several names has a folder for each. This returns the one that a launcher is
/// using, or else one that has copies, before one that was merely left behind.
std::string choose_own_folder(const fs::path& store, const std::vector<std::string>& hosts) {
  const auto weight = [&](const std::string& host) {
    const fs::path folder = store / host;
    return std::pair(is_in_use(folder),
                     has_workers_data(folder) && !DrainRequest(folder).is_granted());
  };
  const std::string named = find_own_host(hosts);
  std::vector<std::string> rivals;
  std::ranges::copy_if(hosts, std::back_inserter(rivals), [&](const std::string& host) {
    return weight(host) > weight(named) && has_local_address(host);
  });
  return rivals.empty() ? named : find_own_host(rivals);
}

/// --dir has a folder for each host, if the hosts share it.
fs::path find_host_folder(const Options& options) {
  const fs::path store = options.folder;
  if (holds_store(store)) {
    throw UsageError(
        fmt::format("{} is not the --dir of a job on several hosts, and only a host can be drained",
                    options.folder));
  }
  std::vector<std::string> hosts;
  std::error_code missing;
  for (const fs::path& each : fs::directory_iterator(store, missing)) {
    const bool is_meant = options.host.empty() || each.filename() == options.host;
    if (is_meant && has_had_a_launcher(each)) hosts.push_back(each.filename());
  }
  if (hosts.empty()) {
    throw UsageError(fmt::format("{} has no folder of {}", options.folder,
                                 options.host.empty() ? "a host" : options.host));
  }
  try {
    return store / (hosts.size() == 1 ? hosts.front() : choose_own_folder(store, hosts));
  } catch (const UsageError&) {
    throw UsageError(options.folder +
                     " has the folders of several hosts: name this one with --host");
  }
}

/// The rest of --dir may be the user's, or other hosts'.
std::string describe_outcome(const fs::path& folder) {
  std::string text =
      fmt::format("{} is drained: it can be switched off, and the store needs nothing in {}",
                  folder.filename().string(), folder.string());
  for (const SetAsideFolder& each : find_set_aside(folder))
    text += fmt::format("\n{} was set aside earlier, and the drain has not copied it", each.path);
  return text;
}

int drain(const Options& options) {
  if (settings_from_launcher()) throw UsageError("`drain` is no job's program. Run it by itself");
  const fs::path folder = find_host_folder(options);
  const std::string host = folder.filename();
  const DrainRequest request(folder);
  const auto fail = [&](const std::string& why) {
    throw std::runtime_error(fmt::format("{} is not drained, so keep its folder: {}", host, why));
  };
  for (bool has_asked = false;; has_asked = true) {
    // In this order, since the launcher answers before it closes the request, and before it ends.
    const bool is_running = is_in_use(folder);
    const bool is_open = request.is_open();
    // The launcher must not write to a folder that is being wiped.
    if (request.is_granted() && !is_running) break;
    if (const auto why = request.refusal(); why && has_asked) fail(*why);
    if (!is_running) {
      fail(has_asked ? "its launcher has ended first"
                     : "no job is running there to move its copies");
    }
    if (!is_open && !request.is_granted()) request.post();
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  report_result(describe_outcome(folder));
  return 0;
}

}  // namespace

Action define_drain(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("--dir", options->folder, "The job's --dir")->check(not_empty())->required();
  app.add_option("--host", options->host, "This host, if several have a folder there")
      ->check(not_empty());
  app.footer(kExamples);
  return [options] { return drain(*options); };
}

}  // namespace epocharray::cli
