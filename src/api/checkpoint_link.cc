#include "api/checkpoint_link.h"

#include <boost/asio/post.hpp>
#include <csignal>

#include "checkpoint/format/location.h"
#include "launcher/link/checkpoint_requests.h"
#include "launcher/link/launcher_link.h"
#include "monitoring/status/ticker.h"
#include "platform/disk/posix_folder.h"

namespace epocharray {
namespace {

constexpr size_t kThreads = 2;
constexpr std::chrono::milliseconds kRequestPeriod{200};

}  // namespace

CheckpointLink::CheckpointLink(RealLoop& loop, const Settings& settings)
    : loop_(loop), settings_(settings) {
  const CheckpointSettings& given = settings.checkpoint;
  const RunBlocking run = std::bind_front(&CheckpointLink::run_blocking, this);
  if (!given.folder.empty()) folder_ = posix_folder(given.folder, run);
  if (!given.from.empty())
    source_ = posix_folder(checkpoint::parse_checkpoint_path(given.from).folder, run);
  if (folder_ || source_) threads_.emplace(kThreads);
  if (folder_) reporter_.emplace(1);
}

checkpoint::Seams CheckpointLink::seams() {
  const auto tell = [this](const checkpoint::News& news) {
    // The exit code depends on the last news, and the process may end before the reporter runs.
    if (news.is_last) return report_checkpoint(encode_news(news));
    boost::asio::post(reporter_->executor(), [news] { report_checkpoint(encode_news(news)); });
  };
  return {folder_.get(), source_.get(), tell, [] { return std::time(nullptr); }};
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
