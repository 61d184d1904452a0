// Job: joining, leaving and ranks. Phases and syncs are implemented by Client.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "api/client.h"
#include "api/process_end.h"
#include "base/hash.h"
#include "base/log.h"
#include "launcher/link/launcher_link.h"

namespace epocharray {

using RankInfo = Worker::RankInfo;

Job Job::join(std::function<bool()> interrupted) {
  if (detail::has_client()) throw UsageError("this process has joined a job already");
  detail::catch_terminate();
  report_joining();
  std::optional<Settings> settings = settings_from_launcher();
  absl::Cleanup release_unless_joined = release_standalone_folder;
  if (!settings) {
    settings = standalone_settings();
    write_log_line(
        LogLevel::warning,
        fmt::format("started without `epocharray run`, so this is a job of one worker. It "
                    "keeps one copy of its data, in {}",
                    settings->data_folder));
  }
  Job job(std::make_unique<detail::Client>(std::move(*settings), std::move(interrupted)));
  std::move(release_unless_joined).Cancel();
  return job;
}

Job::Job(std::unique_ptr<detail::Client> client)
    : Accumulating(client.get()),
      owned_(std::move(client)),
      exceptions_at_join_(std::uncaught_exceptions()) {
  detail::set_client(client_);
}

Job::Job(Job&&) noexcept = default;

Job::~Job() {
  if (detail::is_forked()) std::ignore = owned_.release();  // The job is the parent's.
  if (!owned_) return;
  try {
    if (std::uncaught_exceptions() == exceptions_at_join_) {
      client_->leave();
    } else if (!client_->rules().has_left()) {
      // The others may hear of the job's end before they hear of the abort that has led to it.
      const auto failure =
          client_->runtime().enter([](Worker& worker) { return worker.failure(); });
      const bool is_news = failure && failure->kind != ErrorKind::job_failed;
      client_->fail_job(is_news ? failure->message + "; then " + kUnreadException
                                : kUnreadException);
    }
  } catch (const std::exception& error) {
    // A destructor can't throw, and the exit code must not claim success.
    detail::exit_with_failure(error.what());
  }
  detail::set_client(nullptr);
  owned_.reset();
  release_standalone_folder();
}

void Job::leave(bool saves_drops) {
  if (!saves_drops) client_->require_sync_for_drops();
  client_->leave();
}

void Job::leave_without_saving() {
  client_->allow_dropping_writes();
  leave(/*saves_drops=*/false);
}

void Job::fail(const std::string& cause, bool denies_success) {
  detail::check_not_forked();
  report_failure(cause);
  if (denies_success) deny_success();
  client_->fail_job(cause);
}

void Job::make_interactive() {
  if (settings_from_launcher()) throw UsageError("a job that has a launcher can't be interactive");
  client_->rules().make_interactive();
}

Results Job::phase(std::string_view name, const std::function<void(Phase&)>& body) {
  return results_of(client_->phase(name, body));
}

void Job::loop(std::string_view name, const PhaseLoop& loop) { client_->loop(name, loop); }

void Job::set_progress(std::string_view words, double done, double total) {
  client_->runtime().record([&](Recorder& recorder) { recorder.set_progress(words, done, total); });
}

Results Job::sync() { return client_->sync(); }
void Job::recover() { client_->recover(); }

int Job::rank() const { return client_->tell_rank(); }
int Job::size() const { return client_->tell_size(); }
int Job::machine() const { return client_->ask(&RankInfo::machine); }
int Job::machines() const { return client_->ask(&RankInfo::machines); }

int Job::machine_of(int rank) const {
  return client_->ask([&](const RankInfo& job) {
    if (rank < 0 || rank >= job.size) {
      throw UsageError(fmt::format("a job of {} workers has no rank {}", job.size, rank));
    }
    const std::vector<int>& starts = job.machine_starts;
    return static_cast<int>(std::ranges::upper_bound(starts, rank) - starts.begin()) - 1;
  });
}

Range Job::ranks_on(int machine) const {
  return client_->ask([&](const RankInfo& job) {
    if (machine < 0 || machine >= job.machines) {
      throw UsageError(
          fmt::format("a job on {} machines has no machine {}", job.machines, machine));
    }
    const std::vector<int>& starts = job.machine_starts;
    return Range{static_cast<uint64_t>(starts[machine]),
                 static_cast<uint64_t>(starts[machine + 1])};
  });
}

uint64_t Job::epoch() const { return raw(client_->ask(&RankInfo::stamp).epoch); }
uint64_t Job::generation() const { return raw(client_->ask(&RankInfo::stamp).generation); }
uint64_t Job::run_id() const { return client_->ask(&RankInfo::run); }
bool Job::was_under_way() const { return client_->ask(&RankInfo::was_under_way); }
bool Job::spares_saved_run() const { return client_->is_beside_run(); }
bool Job::takes_checkpoints() const {
  return !client_->runtime().settings().checkpoint.folder.empty();
}

uint64_t Job::start_digest() const {
  const Settings& settings = client_->runtime().settings();
  if (!takes_checkpoints() || !asks_to_resume(settings.start)) return 0;
  std::string words = fmt::format("{} {} {}", settings.command.digest, settings.command.name,
                                  settings.checkpoint.folder);
  // Our own commands check their files themselves.
  for (const auto& [name, digest] : settings.inputs.files) {
    if (!settings.command.is_own) words += fmt::format(" {} {}", name, digest);
  }
  return uint64_t{1} << 32 | checksum(std::as_bytes(std::span(words)));
}

std::optional<std::string> Job::next_saved_phase() const {
  const std::optional<wire::Outcome> saved = client_->peek_at_saved_phase();
  return saved ? std::optional(saved->step().name()) : std::nullopt;
}

void Job::check_after_replay(std::string name, std::function<void(int, int)> check) {
  client_->check_after_replay(std::move(name), std::move(check));
}

int Job::threads() const { return client_->runtime().settings().threads; }

std::shared_ptr<void> Job::limit_threads(int most) {
  std::multiset<int>& limits = client_->thread_limits();
  const auto limit = limits.insert(std::max(most, 1));
  return {&limits, [&limits, limit](void*) { limits.erase(limit); }};
}

uint64_t Job::block_bytes() const { return client_->block_bytes(); }
uint64_t detail::save_interval_ms(const Job& job) {
  return job.client_->runtime().settings().save_interval.count();
}

uint64_t Job::cache_bytes() const { return client_->runtime().settings().cache_bytes; }
uint64_t Job::pinnable_bytes() const { return client_->pinnable_bytes(); }

std::map<std::string, uint64_t> Job::counters() const {
  return client_->runtime().record([](Recorder& recorder) { return recorder.counters(); });
}

}  // namespace epocharray
