// status and report: looking at a job from outside.
#include <fmt/format.h>
#include <unistd.h>

#include <limits>
#include <set>
#include <thread>

#include "commands.h"
#include "epocharray/errors.hpp"
#include "launcher/hosts/job_status.h"
#include "launcher/link/secret.h"
#include "launcher/link/store_folder.h"
#include "monitoring/display/monitor.h"
#include "monitoring/display/views.h"
#include "options.h"

namespace epocharray::cli {
namespace {

namespace fs = std::filesystem;
using monitoring::Status;

constexpr std::chrono::seconds kWatchPeriod{1};
constexpr const char* kClearScreen = "\x1b[H\x1b[J";
/// As a shell reports SIGKILL.
constexpr int kExitKilled = 137;

constexpr const char* kStatusExamples = R"(Examples:
  epocharray status --dir store --watch
  epocharray status --hosts node[01-16] --secret-file ~/secret
  epocharray status --dir store --json | jq .waiting_for)";
constexpr const char* kReportExamples = R"(Examples:
  The last run on a store, or the one under way:
    epocharray report --dir store -o run.html
  A job on several hosts, so far:
    epocharray report --hosts node[01-16] --secret-file ~/secret -o run.html)";

Status status_in(const fs::path& folder) {
  // Test the lock before reading the file. A launcher writes its last status before it unlocks the
  // folder, so an unlocked folder without a final status means that the launcher died.
  const bool is_running = is_in_use(folder);
  std::optional<Status> status = monitoring::read_status_file(folder);
  if (!status) return {};
  if (!is_running && !status->exit_code) {
    status->exit_code = kExitKilled;
    status->outcome = "its launcher was killed, or its host went down";
    status->recent_s = 0;
  }
  return std::move(*status);
}

/// The statuses in these folders, without those that had ended when another began. They are of an
/// earlier job, from a host that the latest does not have. The files' times are all by one clock.
std::vector<Status> statuses_of_latest_job(const std::set<fs::path>& folders) {
  std::vector<std::pair<Status, double>> found;
  double latest_start_s = std::numeric_limits<double>::lowest();
  for (const fs::path& folder : folders) {
    Status status = status_in(folder);
    std::error_code missing;
    const auto written = fs::last_write_time(folder / monitoring::kStatusFile, missing);
    if (status.workers.empty() || missing) continue;
    const double written_s = std::chrono::duration<double>(written.time_since_epoch()).count();
    latest_start_s = std::max(latest_start_s, written_s - status.seconds);
    found.emplace_back(std::move(status), written_s);
  }
  std::vector<Status> latest;
  for (auto& [status, written_s] : found) {
    if (!status.exit_code || written_s >= latest_start_s) latest.push_back(std::move(status));
  }
  return latest;
}

/// Gets a job's status from where the options say: a folder, or the launchers of some hosts.
class Source {
 public:
  explicit Source(CLI::App& app) {
    CLI::App* where = app.add_option_group("Which job")->require_option(1);
    where->add_option("--dir", folder_, "The --dir of a job on this host")->check(not_empty());
    CLI::Option* hosts = where->add_option("--hosts", hosts_, "Ask these hosts' launchers");
    hosts->needs(app.add_option("--secret-file", secret_file_, "The job's secret")->needs(hosts));
    app.add_option("--port", port_, "The job's --port")->capture_default_str()->needs(hosts);
  }

  /// Throws UsageError if there is nothing to tell.
  Status get() { return hosts_.empty() ? from_folder() : from_hosts(); }

 private:
  /// A job on several hosts has a subfolder for each host. If the file system is shared, all of
  /// them can be read here.
  Status from_folder() const {
    std::set<fs::path> folders{folder_};
    std::error_code missing;
    const fs::directory_iterator entries(folder_, missing);
    for (const fs::path& host : entries) {
      if (fs::is_directory(host) && host.filename() != "lost+found") folders.insert(host);
    }
    Status all;
    for (Status& status : statuses_of_latest_job(folders)) all.add_host(std::move(status));
    if (all.workers.empty()) {
      throw UsageError(fmt::format("no job has left a status in {}", folder_));
    }
    all.set_aside = find_set_aside(folder_);
    return all;
  }

  Status from_hosts() {
    if (!client_) {
      client_.emplace(HostList{expand_hosts(hosts_), "", port_}, read_secret(secret_file_));
    }
    Status all = client_->ask_all();
    if (all.workers.empty()) {
      throw UsageError(fmt::format(
          "no launcher answers on port {} of {}: the job is over, or has another port or secret",
          port_, hosts_));
    }
    return all;
  }

  std::string folder_;
  std::string hosts_;
  std::string secret_file_;
  uint16_t port_ = kDefaultPort;
  std::optional<StatusClient> client_;
};

struct StatusOptions {
  bool watch = false;
  bool json = false;
};

int show_status(Source& source, const StatusOptions& options) {
  const bool redraws = options.watch && !options.json && isatty(STDOUT_FILENO);
  for (;; std::this_thread::sleep_for(kWatchPeriod)) {
    const Status status = source.get();
    fmt::print("{}{}", redraws ? kClearScreen : "",
               options.json ? to_line(status) + "\n" : status_text(status));
    std::fflush(stdout);
    if (!options.watch || status.exit_code) return 0;
  }
}

struct ReportOptions {
  std::string output;
  std::string picture;
};

}  // namespace

Action define_status(CLI::App& app) {
  auto source = std::make_shared<Source>(app);
  auto options = std::make_shared<StatusOptions>();
  // This gains a live view (not measured). It is off so that the command returns. Use it at a
  // terminal, beside a running job (journal/observability.md).
  app.add_flag("--watch", options->watch, "Again each second, until the job ends");
  // For scripts, and off since people read text. No gain was measured; no journal entry has it.
  app.add_flag("--json", options->json, "Everything, as one line of JSON");
  app.footer(kStatusExamples);
  return [source, options] { return show_status(*source, *options); };
}

Action define_report(CLI::App& app) {
  auto source = std::make_shared<Source>(app);
  auto options = std::make_shared<ReportOptions>();
  app.add_option("-o,--output", options->output, "The HTML file")->required();
  app.add_option("--picture", options->picture, "A PNG file to show in it")
      ->check(CLI::ExistingFile.description(""));
  app.footer(kReportExamples);
  return [source, options] {
    const std::string picture = options->picture.empty() ? "" : read_file(options->picture).value();
    monitoring::write_report(options->output, source->get(), picture);
    fmt::print("wrote {}\n", options->output);
    return 0;
  };
}

}  // namespace epocharray::cli
