#include "launcher/way_back.h"

#include <fmt/format.h>

#include "base/threads.h"
#include "launcher/link/named_outputs.h"
#include "launcher/superseded_disks.h"
#include "monitoring/display/console.h"
#include "platform/disk/posix_folder.h"
#include "storage/store/inspect.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;
using monitoring::announce;

constexpr Duration kLookPeriod = std::chrono::seconds(1);

std::string epochs_text(uint64_t first, uint64_t last) {
  if (last < first) return "no saved epoch";
  if (last == first) return fmt::format("the saved epoch {}", last);
  return fmt::format("the saved epochs {} to {}", first, last);
}

/// Every launcher tries. The new name is taken only if it is free, so one that is late can't move a
/// file which the run has written since.
void move_output_aside(const NamedOutput& output, const std::string& suffix, uint64_t epoch) try {
  const fs::path path = output.path;
  std::error_code gone;
  if (fs::file_size(path, gone) != output.bytes) return;
  if (output.begun_in_epoch < epoch) {
    return announce(LogLevel::warning,
                    fmt::format("{} got its name after the checkpoint, but was begun before it. It "
                                "stays, and the run checks it",
                                output.path));
  }
  const std::string name = path.filename();
  if (!run_now(posix_folder(path.parent_path())->rename_if_free(name, name + suffix))) return;
  announce(
      LogLevel::warning,
      fmt::format("{0} is of an epoch that is given up, so it is now {0}{1}", output.path, suffix));
} catch (const std::system_error& error) {
  if (error.code() == std::errc::no_such_file_or_directory) return;  // Another host was first.
  announce(LogLevel::warning, fmt::format("{} is of an epoch that is given up, but stays: {}",
                                          output.path, error.what()));
}

}  // namespace

std::optional<checkpoint::Head> WayBack::look(Loop& loop, const CheckpointSettings& settings) {
  using checkpoint::Head;
  if (head_.valid())
    return head_.wait_for(Duration()) == std::future_status::ready ? head_.get() : std::nullopt;
  if (!settings.may_go_back || loop.now() < next_look_) return std::nullopt;
  next_look_ = loop.now() + kLookPeriod;
  std::packaged_task<std::optional<Head>()> read([path = settings.folder] {
    try {
      return std::optional(run_now(checkpoint::read_last_head(*posix_folder(path))));
    } catch (const std::runtime_error&) {
      return std::optional<Head>();
    }
  });
  std::future<std::optional<Head>> result = read.get_future();
  try {
    start_thread(std::move(read)).detach();
    head_ = std::move(result);
  } catch (const std::system_error&) {
    // The next look tries again.
  }
  return std::nullopt;
}

checkpoint::Head leave_given_up_store(const std::vector<Settings>& workers) {
  const auto folder = posix_folder(fs::absolute(workers.front().checkpoint.folder));
  checkpoint::Head head = run_now(checkpoint::read_last_head(*folder));
  const std::optional<checkpoint::Manifest> last = run_now(checkpoint::read_last(*folder));
  if (last && head.is_going_back()) {
    const uint64_t epoch = checkpoint::shown_epoch(*last), run = checkpoint::run_of(*last).id();
    announce(
        LogLevel::warning,
        fmt::format("both copies of some data are lost, so the job goes back to the checkpoint "
                    "{}@{}. That gives up {}",
                    folder->path(), epoch, epochs_text(epoch + 1, head.loss.last_epoch)));
    for (const NamedOutput& output : outputs_named_since(folder->path(), run, head.epoch))
      move_output_aside(output, fmt::format(".given-up-{}", head.number), head.epoch);
  }
  std::vector<Settings> given_up = workers;
  std::erase_if(given_up, [&](const Settings& worker) {
    const uint64_t store = raw(StoreInspector(worker.data_folder).id());
    return store != 0 && !head.has_given_up(store);
  });
  if (!given_up.empty()) set_disks_aside(given_up);
  return head;
}

}  // namespace epocharray
