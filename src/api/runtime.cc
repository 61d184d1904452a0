#include "api/runtime.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <link.h>
#include <sched.h>
#include <unistd.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include <algorithm>
#include <cstdint>

#include "base/files.h"
#include "base/free_space.h"
#include "base/hash.h"
#include "launcher/link/launcher_link.h"
#include "launcher/link/rollback_mark.h"
#include "ledger/backends/open_ledger.h"
#include "monitoring/status/ticker.h"
#include "platform/disk/data_folder.h"
#include "platform/disk/file_disk.h"
#include "platform/disk/process_memory.h"
#include "platform/tcp_network.h"
#include "storage/store/files.h"

namespace epocharray {
namespace {

/// Twice the longest tick that Linux can be built with.
constexpr Duration kCoarseness = std::chrono::milliseconds(20);

using ReadClock = int (*)(clockid_t, timespec*);

/// Returns the vDSO's clock_gettime, on systems that export it under this name. Going through the C
/// library's wrapper costs a nanosecond more.
ReadClock fastest_clock_gettime() {
  void* const vdso = dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD);
  void* const function = vdso != nullptr ? dlsym(vdso, "__vdso_clock_gettime") : nullptr;
  return function != nullptr && sizeof(void*) == 8 ? reinterpret_cast<ReadClock>(function)
                                                   : &clock_gettime;
}

int digest_if_own(dl_phdr_info* module, size_t /*size*/, void* result) {
  const std::span segments(module->dlpi_phdr, module->dlpi_phnum);
  const uintptr_t own_code = reinterpret_cast<uintptr_t>(&digest_if_own) - module->dlpi_addr;
  const auto holds_own_code = [&](const auto& segment) {
    return segment.p_type == PT_LOAD && own_code - segment.p_vaddr < segment.p_memsz;
  };
  if (std::ranges::none_of(segments, holds_own_code)) return 0;
  uint32_t& digest = *static_cast<uint32_t*>(result);
  for (const auto& segment : segments) {
    // NOLINTNEXTLINE(*-no-int-to-ptr): the loader gives its addresses as integers.
    const auto* start = reinterpret_cast<const std::byte*>(module->dlpi_addr + segment.p_vaddr);
    if (segment.p_type == PT_NOTE) digest = checksum({start, segment.p_memsz}, digest);
  }
  return 1;
}

/// Tells builds apart: a checksum of the linker's notes, which hold the build id, in the program or
/// shared library that this code is part of.
uint32_t build_id() {
  uint32_t digest = 0;
  dl_iterate_phdr(digest_if_own, &digest);
  return digest;
}

uint64_t room_for_blocks(const std::string& folder) {
  const Descriptor opened(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const std::optional<FreeSpace> space = free_space_at(opened.get());
  if (!space) return UINT64_MAX;
  return space->available_bytes - std::min(space->available_bytes, space->headroom_bytes);
}

constexpr std::chrono::milliseconds kInterruptionPeriod{100};

/// Only a store on several hosts has marks.
DurableState::Reached keeper_of_mark(const Settings& settings) {
  if (settings.etcd_endpoints.empty()) return nullptr;
  return std::bind_front(&PositionMark::advance,
                         std::make_shared<PositionMark>(settings.data_folder));
}

}  // namespace

HitGate::HitGate() : read_clock_(fastest_clock_gettime()) {}

void HitGate::open_until(Time until, const Loop& loop) {
  // In this order, so that a pause between the readings can only shorten the time.
  const int64_t monotonic_ns = now_ns(CLOCK_MONOTONIC_COARSE);
  const int64_t wall_ns = now_ns(CLOCK_REALTIME_COARSE);
  const int64_t left_ns = (until - loop.now() - kCoarseness).count();
  wall_until_ns_.store(wall_ns + left_ns, std::memory_order_relaxed);
  monotonic_until_ns_.store(left_ns > 0 ? monotonic_ns + left_ns : 0);
}

Runtime::Runtime(Settings settings, std::function<bool()> interrupted)
    : interrupted_(std::move(interrupted)),
      loop_(io_threads_for(settings), settings.cache_bytes),
      context_{loop_, std::move(settings), write_log_line},
      save_gate_(save_gate_options()) {
  context_.settings.build = build_id();
  // A worker's blocks are in one file.
  context_.settings.disk_bytes = std::min(context_.settings.disk_bytes, heed_file_size_limit());
  if (cpu_set_t cores; sched_getaffinity(0, sizeof cores, &cores) == 0) {
    context_.settings.cores = CPU_COUNT(&cores);
  }
  const Settings& given = context_.settings;
  const Worker::Hooks hooks{
      .allow_hits_until = [this](Time until) { gate_.open_until(until, loop_); },
      .disk_failed = [](const DiskFailure& failure) { exit_for_broken_disk(failure.what()); },
      .is_outdated = [](const Outdated& why) { exit_to_start_again(why.what()); },
      .defer_to_launcher =
          [&given](const std::string& trouble) {
            return !given.etcd_endpoints.empty() && report_no_ledger(trouble);
          },
      .is_running = [](Epoch job_began_at) { report_running(raw(job_began_at)); },
      .has_reached = keeper_of_mark(given),
      .has_committed = report_commit,
      .free_disk_bytes = [&given] { return room_for_blocks(given.data_folder); },
      .sync_observer = recorder_};
  try {
    loop_.enter([&] {
      // The bounce areas take 4 MiB of the cache's budget, which a smaller cache can't afford.
      constexpr uint64_t kLeastCacheForBounces = 64 << 20;
      disk_ = open_file_disk(loop_, given.data_folder,
                             {.contiguous = given.cache_bytes >= kLeastCacheForBounces,
                              .bounce_areas = bounce_areas_for(given)});
      shared_memory_ = open_process_memory(
          loop_, *disk_,
          std::filesystem::path(given.data_folder) / store::name_of(store::kBlocksFile));
      network_ = listen_tcp(loop_, {.host = given.host,
                                    .port = given.port,
                                    .secret = given.secret,
                                    .tls = given.tls,
                                    .workers = given.expected_workers,
                                    .tls_connections = TlsBudget(given).connections});
      ledger_ = open_ledger(loop_, given);
      worker_ = std::make_unique<Worker>(
          context_,
          Worker::Seams{*network_, *disk_, *ledger_, *shared_memory_, checkpoint_link_.seams()},
          hooks);
      recorder_->watch(*worker_);
    });
    report_lease_holder(worker_->process());
    checkpoint_link_.pass_requests_to(worker_->checkpoints());
    updater_ = monitoring::start_ticker(monitoring::update_period(given.expected_workers), [this] {
      if (launcher_has_caught_up()) send_update();
    });
  } catch (const FailedFolder& failure) {
    if (settings_from_launcher()) exit_for_broken_disk(failure.what());
    tear_down();
    throw;
  } catch (...) {
    tear_down();
    throw;
  }
}

SaveGate::Options Runtime::save_gate_options() {
  SaveGate::Options options{
      .timeout = Duration(settings().failure_timeout) / 2,
      .on_wait = [this](Duration time) { recorder_->add_wait(monitoring::Use::others, time); }};
  if (interrupted_) options.while_waiting = [this] { heed_interruption(); };
  return options;
}

Runtime::~Runtime() {
  stop_updates();
  tear_down();
}

void Runtime::run(Task<> task, Call& call, monitoring::Use use) {
  if (interrupted_) heed_interruption();
  const bool is_checkout = use == monitoring::Use::reads || use == monitoring::Use::writes;
  std::optional<RealLoop::Seat> seat;
  if (is_checkout && !SaveGate::is_saver()) seat.emplace(loop_);
  std::optional<Time> blocked_at;
  const bool has_begun = !SaveGate::is_saver() && loop_.try_enter([&] {
    calls_.spawn(std::move(task));
    if (!call.ended.is_open()) {
      blocked_at = loop_.now();
      call.waits_on = &loop_;
    } else if (is_checkout && !call.error) {
      recorder_->checkouts().add_prompt();
    }
  });
  if (!has_begun) {
    blocked_at = loop_.now();
    call.waits_on = &loop_;
    hand_over(task, call);
  }
  if (seat && blocked_at) seat->wait_for(call.ended);
  seat.reset();
  if (blocked_at) block_on(call.ended);
  const Duration waited = blocked_at ? loop_.now() - *blocked_at : Duration::zero();
  if (blocked_at) recorder_->add_wait(use, waited);
  if (call.error) {
    // The loop may still hold a reference to the exception. Entering the loop orders the release of
    // that reference before the release of ours.
    loop_.enter([&] {
      if (is_checkout && cause_of(call.error).worth_retrying()) {
        recorder_->checkouts().add_interrupted(waited);
      }
    });
    std::rethrow_exception(call.error);
  }
  if (is_checkout && blocked_at) recorder_->checkouts().add_wait(waited);
}

/// Queues the task for whichever thread runs the loop next. A long loop's saver leaves even the
/// queueing to an I/O thread, so that it never runs the loop itself. If it did, the sync's work
/// would run on the saver's thread, and leave 2 MiB in a malloc arena that nothing else uses.
void Runtime::hand_over(Task<>& task, Call& call) {
  const auto dispatch = [this, &task] {
    loop_.dispatch([this, &task] { calls_.spawn(std::move(task)); });
  };
  if (SaveGate::is_saver()) return boost::asio::post(loop_.context(), dispatch);
  dispatch();
  loop_.spin_for_turn(call.ended);
}

void Runtime::end(Call& call) {
  if (call.waits_on == nullptr) return call.ended.open();
  // Waking a thread is a system call, and the thread's first act may be to ask for the lock.
  call.waits_on->after_unlock([&call] { call.ended.open(); });
}

void Runtime::block_on(Latch& latch) {
  if (!SaveGate::is_saver()) loop_.help_until(latch);
  loop_.spin_on(latch);
  while (interrupted_ && !latch.wait_for(kInterruptionPeriod)) heed_interruption();
  latch.wait();
}

void Runtime::heed_interruption() {
  thread_local std::chrono::steady_clock::time_point asked_at;
  const auto now = std::chrono::steady_clock::now();
  if (now - asked_at < kInterruptionPeriod) return;
  asked_at = now;
  try {
    if (!interrupted_()) return;
  } catch (...) {
    // It counts as an interruption. The thread can't unwind while its task is still running.
  }
  const Cause cause{ErrorKind::job_failed,
                    fmt::format("worker {} was interrupted", settings().name)};
  loop_.enter([&] { calls_.spawn(worker_->give_up(cause)); });
}

void Runtime::tear_down() {
  checkpoint_link_.stop_requests();
  loop_.enter([this] {
    calls_.clear();
    worker_.reset();
    ledger_.reset();
    network_.reset();
    shared_memory_.reset();
    disk_.reset();
  });
}

/// Never call this on the loop: the write blocks if the launcher has been stopped.
void Runtime::send_update() {
  const std::lock_guard in_order(updating_);
  report_update(to_line(record([](Recorder& recorder) { return recorder.take_update(); })));
}

}  // namespace epocharray
