#include "launcher/checkpoint_watch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/files.h"
#include "base/threads.h"
#include "checkpoint/choice.h"
#include "checkpoint/format/location.h"
#include "checkpoint/format/names.h"
#include "checkpoint/format/series.h"
#include "epocharray/errors.hpp"
#include "launcher/link/checkpoint_requests.h"
#include "launcher/link/folder_checks.h"
#include "launcher/link/secret.h"
#include "launcher/link/store_folder.h"
#include "launcher/process.h"
#include "monitoring/display/console.h"
#include "monitoring/display/units.h"
#include "platform/disk/posix_folder.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;
using monitoring::announce;

constexpr size_t kMaxAttemptsHeard = 64;

void mask_usr1(int how) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  pthread_sigmask(how, &signals, nullptr);
}

/// Makes an empty file. Several hosts may come to do so.
void make_mark(const fs::path& mark, std::string_view if_it_fails) try {
  const Descriptor file(open(mark.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file || fsync(file.get()) != 0) throw_errno("make", mark);
  sync_folder(mark.parent_path());
} catch (const std::system_error& error) {
  announce(LogLevel::warning, fmt::format("{}: {}", if_it_fails, error.what()));
}

/// The prefix ends in the ledger's id, which is random.
fs::path stop_mark(const fs::path& folder, const Settings& worker) {
  return folder / (checkpoint::kStopMarkPrefix + fs::path(worker.etcd_prefix).filename().string());
}

/// Adds a head like `last`, unless another has followed it.
bool repeat_head(SharedFolder& folder, const checkpoint::Head& last, bool began_anew) {
  checkpoint::Head next = last;
  next.began_anew = began_anew;
  const std::string draft = run_now(checkpoint::draft_head(folder, last, next, random_id()));
  return run_now(checkpoint::add_head(folder, last, draft));
}

}  // namespace

void hold_back_usr1() { mask_usr1(SIG_BLOCK); }

bool has_run_to_finish_in_checkpoint(const Settings& worker) {
  const std::string& folder = worker.checkpoint.folder;
  return !folder.empty() &&
         run_now(checkpoint::has_unfinished_run(*posix_folder(folder), worker.command.name));
}

CheckpointWatch::CheckpointWatch(RealLoop& loop, CheckpointSettings settings,
                                 const fs::path& host_folder)
    : settings_(std::move(settings)), signal_(loop.context(), SIGUSR1) {
  std::error_code ignored;
  fs::remove_all(host_folder / kRequestFolder, ignored);  // Those were meant for an earlier job.
  if (!settings_.folder.empty()) prepare_folder(host_folder);
  if (!settings_.from.empty()) prepare_source(host_folder);
  scope_.spawn(listen_for(signal_, loop, [this](int) { ask_to_stop("got"); }));
  mask_usr1(SIG_UNBLOCK);
}

CheckpointWatch::~CheckpointWatch() {
  if (settings_.request_folder.empty()) return;
  std::error_code ignored;
  fs::remove(fs::path(settings_.request_folder) / kLinkToCheckpoints, ignored);
  fs::remove(settings_.request_folder, ignored);  // Unless an answer has yet to be taken.
}

/// The paths are made absolute, since a program may change its working folder.
void CheckpointWatch::prepare_folder(const fs::path& host_folder) {
  if (checkpoint::parse_checkpoint_path(settings_.folder).epoch) {
    throw UsageError(fmt::format(
        "--checkpoint takes a folder, and no epoch. To go back to that one, use --from {0} with a "
        "new --dir. For a folder of that name, write {0}/",
        settings_.folder));
  }
  status_.folder = settings_.folder = fs::absolute(settings_.folder);
  make_folder_for_checkpoints(settings_.folder);
  if (const auto last = run_now(checkpoint::read_last(*posix_folder(settings_.folder)))) {
    block_bytes_ = last->block_bytes();
    status_.epoch = checkpoint::shown_epoch(*last);
    status_.saved_unix_s = double(last->unix_seconds());
  }
  const fs::path requests = fs::absolute(host_folder / kRequestFolder);
  settings_.request_folder = requests;
  make_private_folder(requests);
  fs::create_symlink(settings_.folder, requests / kLinkToCheckpoints);
}

void CheckpointWatch::prepare_source(const fs::path& host_folder) {
  settings_.from = fs::absolute(settings_.from);
  const checkpoint::Location source = checkpoint::parse_checkpoint_path(settings_.from);
  check_checkpoints_are_private(source.folder);
  if (std::error_code ignored; fs::equivalent(source.folder, settings_.folder, ignored)) {
    throw UsageError("--from begins another history, so --checkpoint needs another folder");
  }
  if (block_bytes_ != 0) return;  // The job has checkpoints of its own, and the source may be gone.
  const auto folder = posix_folder(source.folder);
  try {
    // Only an empty store needs the source, which may have been pruned since. The workers decide.
    const auto last = run_now(checkpoint::read_end(*folder)).last_sound;
    const bool is_earlier = last && source.epoch && *source.epoch < checkpoint::shown_epoch(*last);
    block_bytes_ = is_earlier
                       ? last->block_bytes()
                       : run_now(checkpoint::find_manifest(*folder, source.epoch)).block_bytes();
  } catch (const std::runtime_error&) {
    if (!has_workers_data(host_folder) && !has_workers_data(host_folder / machine_name(0))) throw;
  }
}

void CheckpointWatch::complete(Settings& worker) const {
  worker.checkpoint = settings_;
  if (worker.block_bytes == 0) worker.block_bytes = block_bytes_;
}

void CheckpointWatch::note_start(const Settings& worker) {
  using namespace checkpoint;
  if (settings_.folder.empty() || asks_to_resume(worker.start)) return;
  const auto folder = posix_folder(settings_.folder);
  std::optional<Manifest> before = run_now(read_last(*folder));
  if (!before && !settings_.from.empty()) {
    const Location source = parse_checkpoint_path(settings_.from);
    try {
      before = run_now(find_manifest(*posix_folder(source.folder), source.epoch, source.sequence));
    } catch (const std::runtime_error&) {
      return;  // Then no resume can restore it either.
    }
  }
  if (!before) return;
  const wire::Run run = run_of(*before);
  if (run.state() != wire::Run::FINISHED || !is_of_run(worker, run.command())) return;
  // An open head needs no such word: only its own store, or the operator, takes the run on.
  const Head last = run_now(read_last_head(*folder));
  if (!last.is_open && !last.began_anew && repeat_head(*folder, last, /*began_anew=*/true))
    head_of_start_ = last.number + 1;
}

void CheckpointWatch::take_start_back() const try {
  if (head_of_start_ == 0) return;
  const auto folder = posix_folder(settings_.folder);
  const checkpoint::Head last = run_now(checkpoint::read_last_head(*folder));
  if (last.number == head_of_start_) repeat_head(*folder, last, /*began_anew=*/false);
} catch (const std::runtime_error& error) {
  announce(LogLevel::warning, fmt::format("a resume may need --resume-changed: {}", error.what()));
}

uint64_t CheckpointWatch::open_request_to_stop() const {
  uint64_t id = 0;
  for (const CheckpointRequest& request : list_requests(settings_.request_folder)) {
    if (request.stops) id = std::max(id, request.id);
  }
  return id;
}

void CheckpointWatch::ask_to_stop(std::string_view who_got) const try {
  if (settings_.folder.empty()) throw UsageError("the job was started without --checkpoint");
  post_request(settings_.request_folder, /*stops=*/true);
  announce(LogLevel::info,
           fmt::format("{} SIGUSR1: the job will take a checkpoint, and stop", who_got));
} catch (const std::runtime_error& error) {
  announce(LogLevel::warning, fmt::format("{} SIGUSR1, but runs on: {}", who_got, error.what()));
}

void CheckpointWatch::hear(const std::string& report) {
  const checkpoint::News news = decode_news(report);
  if (why_stopped_ || std::ranges::count(attempts_heard_, news.attempt) != 0) return;
  attempts_heard_.push_back(news.attempt);
  if (attempts_heard_.size() > kMaxAttemptsHeard) attempts_heard_.pop_front();
  answer_requests(settings_.request_folder, news);
  const std::string name = fmt::format("{}@{}", settings_.folder, news.epoch);
  if (news.is_last) at_end_ = news;
  status_.error = news.error;
  if (!news.error.empty()) {
    ++status_.failures;
    return announce(LogLevel::warning,
                    fmt::format("the checkpoint {} FAILED{}: {}", name,
                                news.is_last ? "" : ", and the job runs on", news.error));
  }
  status_.epoch = news.epoch;
  status_.saved_unix_s = double(std::time(nullptr));
  status_.has_stopped_job = news.stops;
  if (news.is_new) {
    announce(LogLevel::info,
             fmt::format("checkpoint {} is saved: {} written in {:.1f} s", name,
                         monitoring::bytes_text(double(news.written_bytes)), news.seconds));
  }
  if (!news.stops) return;
  why_stopped_ =
      fmt::format("stopped by SIGUSR1 at the checkpoint {}; --resume goes on from there", name);
}

std::optional<std::string> CheckpointWatch::why_end_is_unsaved() const {
  if (at_end_.error.empty()) return std::nullopt;
  return fmt::format(
      "the program has finished, but its last checkpoint FAILED: {}. Only --dir has the last "
      "commit, so keep it. Mend {}, and run the command with --resume to take that checkpoint",
      at_end_.error, settings_.folder);
}

void CheckpointWatch::mark_success() const {
  if (at_end_.finished_run == 0) return;
  make_mark(fs::path(settings_.folder) / checkpoint::success_mark_name(at_end_.finished_run),
            "the run has succeeded, but a restore may repeat its last lines");
}

void CheckpointWatch::mark_stop(const Settings& worker) const {
  make_mark(stop_mark(settings_.folder, worker), "hosts that are away may not learn of the stop");
}

void CheckpointWatch::look_for_stop(const Settings& worker) {
  if (settings_.folder.empty() || why_stopped_) return;
  if (!has_stop_mark_.valid()) {
    // On a host that is cut off, the folder may hang for ever.
    std::packaged_task<bool()> look([mark = stop_mark(settings_.folder, worker)] {
      std::error_code unreachable;
      return fs::exists(mark, unreachable);
    });
    std::future<bool> result = look.get_future();
    try {
      start_thread(std::move(look)).detach();
      has_stop_mark_ = std::move(result);
    } catch (const std::system_error&) {
      // The next look tries again.
    }
    return;
  }
  if (has_stop_mark_.wait_for(Duration()) != std::future_status::ready || !has_stop_mark_.get())
    return;
  status_.has_stopped_job = true;
  why_stopped_ = fmt::format(
      "stopped by SIGUSR1 while this host was away, at a checkpoint in {}; --resume goes on from "
      "there",
      settings_.folder);
}

}  // namespace epocharray
