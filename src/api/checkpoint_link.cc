#include "api/checkpoint_link.h"

#include <fmt/format.h>
#include <boost/asio/post.hpp>
#include <csignal>

#include "base/set_aside.h"
#include "checkpoint/format/location.h"
#include "launcher/link/checkpoint_requests.h"
#include "launcher/link/launcher_link.h"
#include "monitoring/status/ticker.h"
#include "platform/disk/posix_folder.h"

namespace epocharray {
namespace {

constexpr size_t kThreads = 2;
constexpr std::chrono::milliseconds kRequestPeriod{200};

/// The job's id, the count of its requeues and the cluster's name. Empty outside Slurm.
std::string slurm_allocation() {
  const auto value_of = [](const char* variable, const char* otherwise) {
    const char* const value = std::getenv(variable);
    return std::string(value != nullptr ? value : otherwise);
  };
  const std::string job = value_of("SLURM_JOB_ID", "");
  if (job.empty()) return "";
  return job + " " + value_of("SLURM_RESTART_COUNT", "0") + " " +
         value_of("SLURM_CLUSTER_NAME", "");
}

}  // namespace

CheckpointLink::CheckpointLink(RealLoop& loop, const Settings& settings)
    : loop_(loop), settings_(settings) {
  const CheckpointSettings& given = settings.checkpoint;
  if (!given.folder.empty()) folder_ = folder_at(given.folder);
  if (!given.from.empty())
    source_ = folder_at(checkpoint::parse_checkpoint_path(given.from).folder);
  if (folder_) reporter_.emplace(1);
}

std::unique_ptr<SharedFolder> CheckpointLink::folder_at(const std::string& path) {
  if (!threads_) threads_.emplace(kThreads);
  return posix_folder(path, std::bind_front(&CheckpointLink::run_blocking, this));
}

checkpoint::Seams CheckpointLink::seams() {
  const auto tell = [this](const checkpoint::News& news) {
    // The exit code depends on the last news, and the process may end before the reporter runs.
    if (news.is_last) return report_checkpoint(encode_news(news));
    boost::asio::post(reporter_->executor(), [news] { report_checkpoint(encode_news(news)); });
  };
  return {.folder = folder_.get(),
          .source = source_.get(),
          .tell = tell,
          .unix_seconds = [] { return std::time(nullptr); },
          .folder_at = std::bind_front(&CheckpointLink::folder_at, this),
          .allocation = slurm_allocation(),
          .look_at_given_up = std::bind_front(&CheckpointLink::look_at_given_up, this),
          .free_given_up = std::bind_front(&CheckpointLink::free_given_up, this)};
}

Task<GivenUp> CheckpointLink::look_at_given_up(uint64_t run) {
  const auto found = std::make_shared<GivenUp>();
  Task<> looking = run_blocking([found, run, folder = settings_.data_folder] {
    *found = epocharray::look_at_given_up(folder, run);
  });
  co_await looking;
  co_return *found;
}

Task<> CheckpointLink::free_given_up(uint64_t run) {
  return run_blocking([run, folder = settings_.data_folder] {
    for (const SetAsideFolder& each : find_given_up(folder, run)) {
      std::string outcome = "is freed";
      try {
        discard(each);
      } catch (const std::system_error& error) {
        outcome = fmt::format("would be freed, but: {}", error.what());
      }
      write_log_line(LogLevel::warning,
                     fmt::format("room is short, and the whole checkpoint is sound. So {} {}",
                                 each.path, outcome));
    }
  });
}

void CheckpointLink::pass_requests_to(checkpoint::Schedule& schedule) {
  if (!folder_) return;
  // The launcher has blocked this signal, but a wrapper script may have unblocked it.
  if (struct sigaction old{}; sigaction(SIGUSR1, nullptr, &old) == 0 && old.sa_handler == SIG_DFL) {
    std::signal(SIGUSR1, SIG_IGN);
  }
  ticker_ = monitoring::start_ticker(kRequestPeriod, [this, &schedule] {
    for (const CheckpointRequest& request : list_requests(settings_.checkpoint.request_folder)) {
      loop_.enter([&] { schedule.ask(request.id, request.stops); });
    }
  });
}

Task<> CheckpointLink::run_blocking(std::function<void()> call) {
  Future<bool> returned(loop_);
  boost::asio::post(threads_->executor(),
                    [&loop = loop_, call = std::move(call), done = returned.callback()]() mutable {
                      call();
                      loop.enter([&] {
                        call = nullptr;
                        std::exchange(done, nullptr)(true);
                      });
                    });
  TaskGroup waiting(loop_);
  waiting.spawn([](Future<bool>& future) -> Task<> { co_await future.get(); }(returned));
  const bool has_returned = co_await waiting.wait_for(settings_.unavailable_timeout);
  if (has_returned) co_return;
  throw std::system_error(std::make_error_code(std::errc::timed_out),
                          "the checkpoints' folder has not answered within --unavailable-timeout");
}

}  // namespace epocharray
