#include "monitoring/display/monitor.h"
#include "monitoring/status/older_status.h"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/asio/ip/address_v4.hpp>
#include <fstream>

#include "base/files.h"
#include "epocharray/errors.hpp"
#include "monitoring/display/console.h"
#include "monitoring/display/views.h"
#include "monitoring/status/ticker.h"

namespace epocharray::monitoring {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto kSavePeriod = 900ms;
constexpr auto kRateWindow = 3s;
/// Lines get rarer as a job goes on: six a minute at first, and in the end one in five minutes.
constexpr double kFirstLinePeriodSeconds = 10;
constexpr double kLastLinePeriodSeconds = 300;
constexpr double kLinePeriodOverAge = 0.01;

double seconds_of(std::chrono::steady_clock::duration time) { return time / 1.0s; }

/// --metrics takes only a literal address, since the server would listen on every interface for a
/// name.
Url metrics_url(const std::string& option) try {
  Url url = Url::parse((option.find(':') == std::string::npos ? "http://127.0.0.1:" : "http://") +
                       option);
  const auto address = boost::asio::ip::make_address_v4(url.host);
  if (!address.is_loopback() && !address.is_unspecified()) throw UsageError("");
  return url;
} catch (const std::runtime_error&) {
  throw UsageError(fmt::format(
      "--metrics takes a PORT on loopback, or 0.0.0.0:PORT for anyone to read, not '{}'", option));
}

bool has_rank_zero(const Status& status) {
  const WorkerState foremost = Summary(status).foremost;
  return std::ranges::any_of(status.workers, [&](const WorkerState& worker) {
    return worker.rank == 0 && worker.generation == foremost.generation;
  });
}

/// The earliest time, if there is no such file.
fs::file_time_type written_at(const fs::path& file) {
  std::error_code not_there;
  return fs::last_write_time(file, not_there);
}

Status first_status(const Monitor::Job& job) {
  Status status{
      .program = job.program, .started_unix_s = unix_seconds(), .shared_disk = job.shared_disk};
  for (const std::string& name : job.workers) status.workers.push_back({name});
  return status;
}

/// False if the file is somebody else's.
bool write_status_file(const fs::path& folder, const Status& status) {
  try {
    if (has_foreign_status_file(folder)) return false;
    keep_older_checkpoint_folder(folder);
    replace_file(folder / kStatusFile, to_line(status) + "\n", Durability::cached);
  } catch (const std::system_error&) {
    // A job must not fail for this. If the disk is at fault, its workers will say so.
  }
  return true;
}

/// A launcher does not know its program's inputs and outputs, so a report replaces only a report.
void check_holds_no_data(const fs::path& report) {
  if (std::error_code ignored; !fs::is_regular_file(report, ignored)) return;
  std::string beginning(kReportBeginning.size(), '\0');
  std::ifstream file(report);
  beginning.resize(file.read(beginning.data(), std::ssize(beginning)).gcount());
  if (file.is_open() && (beginning.empty() || beginning == kReportBeginning)) return;
  throw UsageError(fmt::format(
      "the report would replace {}, which is no report. Choose another name, or remove that file",
      report.string()));
}

}  // namespace

Monitor::Monitor(RealLoop& loop, MonitorOptions options, Job job)
    : options_(std::move(options)),
      job_(std::move(job)),
      status_(first_status(job_)),
      contacts_(job_.workers.size(), {started_}) {
  if (!options_.report.empty()) {
    const fs::path folder = fs::absolute(options_.report).parent_path();
    if (access(folder.c_str(), W_OK) != 0) {
      throw UsageError(fmt::format("--report: can't write in {}", folder.string()));
    }
    check_holds_no_data(options_.report);
    old_report_at_ = written_at(options_.report);
  }
  if (!options_.metrics.empty()) {
    metrics_.emplace(loop, metrics_url(options_.metrics), Tls(), [this](std::string_view) {
      return HttpServer::Page{metrics_text(status()), "text/plain; version=0.0.4"};
    });
  }
  thread_ = start_ticker(update_period(job_.workers_in_job), [this] { show(); });
}

Monitor::~Monitor() { stop_showing(); }

void Monitor::hear(size_t worker, std::string_view line) {
  std::optional<Update> update = parse_update(line);
  if (!update) return;
  const std::lock_guard lock(mutex_);
  traffic_ += update->state.traffic - contacts_[worker].counted;
  contacts_[worker] = {Clock::now(), update->state.traffic};
  status_.workers[worker] = std::move(update->state);
  status_.history.add(update->news);
}

void Monitor::note_exit(size_t worker) {
  const std::lock_guard lock(mutex_);
  contacts_[worker].counted = {};  // A replacement counts from zero.
  if (status_.workers[worker].stage != Stage::left) status_.workers[worker].stage = Stage::stopped;
}

void Monitor::note_checkpoints(const CheckpointStatus& checkpoint) {
  const std::lock_guard lock(mutex_);
  status_.checkpoint = checkpoint;
}

Status Monitor::status() const {
  const std::lock_guard lock(mutex_);
  Status now = status_;
  if (now.exit_code) return now;
  now.seconds = seconds_of(Clock::now() - started_);
  for (size_t worker = 0; worker < now.workers.size(); ++worker) {
    now.workers[worker].silent_s = seconds_of(Clock::now() - contacts_[worker].heard_at);
  }
  return now;
}

void Monitor::note_drained() {
  const std::lock_guard lock(mutex_);
  status_.is_drained = true;
}

bool Monitor::is_sick(const std::string& machine) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(status_.workers.at(0).sick_machines, [&](const SickMachine& sick) {
    return sick.machine == machine && sick.state != SickMachine::State::recovered;
  });
}

bool Monitor::is_drained(const std::string& machine) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::max_element(status_.workers, {}, &WorkerState::generation)
      ->drained_machines.contains(machine);
}

void Monitor::finish(int exit_code, std::string outcome) {
  stop_showing();
  {
    const std::lock_guard lock(mutex_);
    status_.seconds = seconds_of(Clock::now() - started_);
    status_.exit_code = exit_code;
    status_.outcome = std::move(outcome);
    status_.recent_traffic = {};
    status_.recent_s = 0;
  }
  const Status last = status();
  save(last);
  if (options_.report.empty() || !owes_report(last)) return;
  try {
    write_report(options_.report, last);
  } catch (const UsageError& error) {
    if (exit_code == 0) {
      const std::lock_guard lock(mutex_);
      status_.exit_code = 1;
      status_.outcome = error.what();
    }
    save(status());
    throw;
  }
}

/// All hosts would write the same report, perhaps to one shared file, so only rank 0's does. A job
/// may end before it has a rank 0. So the first listed host stands in if it has seen no ranks, and
/// no other host has written the file meanwhile.
bool Monitor::owes_report(const Status& last) const {
  if (job_.workers.size() >= job_.workers_in_job || has_rank_zero(last)) return true;
  return job_.is_listed_first && Summary(last).foremost.generation == 0 &&
         written_at(options_.report) == old_report_at_;
}

void Monitor::show() {
  measure_rates();
  const Status now = status();
  show_progress(now);
  if (Clock::now() - saved_at_ < kSavePeriod) return;
  save(now);
  saved_at_ = Clock::now();
}

void Monitor::stop_showing() {
  thread_ = {};
  show_bar("");
}

void Monitor::measure_rates() {
  const Clock::time_point now = Clock::now();
  const std::lock_guard lock(mutex_);
  samples_.emplace_back(now, traffic_);
  while (samples_.size() > 2 && now - samples_[1].first >= kRateWindow) samples_.pop_front();
  status_.recent_traffic = traffic_ - samples_.front().second;
  status_.recent_s = seconds_of(now - samples_.front().first);
}

void Monitor::show_progress(const Status& now) {
  using Progress = MonitorOptions::Progress;
  // Show no progress for a program that has not joined the job, or has left it.
  const bool is_working = std::ranges::any_of(now.workers, [](const WorkerState& worker) {
    return !worker.counters.empty() && worker.stage < Stage::left;
  });
  if (options_.progress == Progress::none || !is_working) return show_bar("");
  const bool is_automatic = options_.progress == Progress::automatic;
  if (const auto columns = bar_columns(); columns && is_automatic) {
    return show_bar(progress_bar(now, *columns));
  }
  const double period_s =
      std::clamp(now.seconds * kLinePeriodOverAge, kFirstLinePeriodSeconds, kLastLinePeriodSeconds);
  if (now.seconds - logged_at_s_ < period_s || (is_automatic && !has_rank_zero(now))) return;
  logged_at_s_ = now.seconds;
  print_line(STDERR_FILENO, "epocharray: " + progress_line(now));
}

void Monitor::save(const Status& now) {
  if (write_status_file(job_.folder, now) || std::exchange(has_warned_of_file_, true)) return;
  announce(LogLevel::warning,
           fmt::format("{} is not epocharray's, so `status` can't show this job until you move it",
                       (job_.folder / kStatusFile).string()));
}

void save_refusal(const Monitor::Job& job, int exit_code, std::string outcome) {
  Status status = first_status(job);
  status.exit_code = exit_code;
  status.outcome = std::move(outcome);
  write_status_file(job.folder, status);
}

std::optional<Status> read_status_file(const fs::path& folder) {
  const std::optional<std::string> line = read_file(folder / kStatusFile);
  return line ? parse_status(*line) : std::nullopt;
}

void write_report(const fs::path& path, const Status& status, std::string_view picture_png) {
  check_holds_no_data(path);
  std::ofstream file(path);
  file << html_report(status, picture_png);
  file.close();
  if (!file) throw UsageError(fmt::format("can't write {}: {}", path.string(), strerror(errno)));
}

}  // namespace epocharray::monitoring
