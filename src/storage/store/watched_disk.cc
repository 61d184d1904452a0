#include "storage/store/watched_disk.h"

#include <fmt/format.h>

#include "storage/store/store.h"

namespace epocharray::store {
namespace {

/// The disk has hung if this many checks in a row, each made on time, found the same oldest
/// request. Measuring the elapsed time instead would blame the disk when the process was paused.
/// The progress of younger requests proves nothing: a frozen file system still serves reads.
constexpr int kChecksPerTimeout = 8;

std::string describe(const DiskRequest& request, std::error_code error) {
  constexpr std::array kVerbs = {"read", "write", "sync", "extend", "free space in", "truncate"};
  return fmt::format("could not {} the file '{}': {}", kVerbs.at(static_cast<size_t>(request.kind)),
                     name_of(request.file), error.message());
}

}  // namespace

WatchedDisk::WatchedDisk(Loop& loop, Disk& disk, std::string worker_name, Duration hang_timeout,
                         Counters* counters)
    : loop_(loop),
      disk_(disk),
      worker_name_(std::move(worker_name)),
      hang_timeout_(hang_timeout),
      counters_(counters) {}

Task<std::vector<uint64_t>> WatchedDisk::open() {
  auto [operation, done] = begin(nullptr);
  auto file_bytes = std::make_shared<std::vector<uint64_t>>();
  disk_.open({kAllFileNames.begin(), kAllFileNames.end()},
             [file_bytes, done = done](Disk::Opened opened) {
               *file_bytes = std::move(opened.file_bytes);
               done(opened.error);
             });
  const std::error_code error = co_await result_of(operation);
  if (error) fail("could not open its files: " + error.message());
  throw_if_failed();
  std::ranges::copy(*file_bytes, lengths_.begin());
  co_return std::move(*file_bytes);
}

Task<> WatchedDisk::set_aside(uint64_t epoch,
                              const std::function<void(const std::string&)>& on_moved) {
  throw_if_failed();
  lengths_ = {};
  ++truncations_;
  auto [operation, done] = begin(nullptr, /*changes_blocks_file=*/true);
  auto moved = std::make_shared<Disk::SetAside>();
  disk_.set_aside(epoch, [moved, done = done](Disk::SetAside result) {
    *moved = std::move(result);
    done({});
  });
  co_await result_of(operation);
  if (!moved->path.empty()) on_moved(moved->path);
  if (!moved->trouble.empty()) fail(moved->trouble);
  throw_if_failed();
}

Task<std::error_code> WatchedDisk::attempt(DiskRequest request, std::function<void()> ended) {
  throw_if_failed();
  if (counters_ != nullptr && request.kind == DiskRequest::Kind::sync)
    counters_->add(Counter::fsyncs);
  const bool changes_file =
      request.kind != DiskRequest::Kind::read && request.kind != DiskRequest::Kind::sync;
  auto [operation, done] = begin(std::move(ended), changes_file && request.file == kBlocksFile);
  operation->work = {request.kind, request.buffer.size()};
  done = track_length(request, std::move(done));
  disk_.start(std::move(request), std::move(done));
  return result_of(std::move(operation));
}

WatchedDisk::Callback WatchedDisk::track_length(const DiskRequest& request, Callback done) {
  using Kind = DiskRequest::Kind;
  uint64_t& length = lengths_.at(static_cast<size_t>(request.file));
  const uint64_t end = request.offset + request.bytes + request.buffer.size();
  if (request.kind == Kind::truncate) {
    length = std::min(length, end);
    ++truncations_;
  }
  const bool may_extend = request.kind == Kind::write || request.kind == Kind::allocate;
  if (!may_extend || end <= length) return done;
  return
      [&length, end, alive = std::weak_ptr(alive_), done = std::move(done)](std::error_code error) {
        if (!error && !alive.expired()) length = std::max(length, end);
        done(error);
      };
}

Task<Disk::Examined> WatchedDisk::examine() {
  throw_if_failed();
  const auto least_lengths = lengths_;
  const uint64_t truncations_before = truncations_;
  auto [operation, done] = begin(nullptr);
  auto found = std::make_shared<Disk::Examined>();
  disk_.examine([found, done = done](Disk::Examined examined) {
    *found = std::move(examined);
    done(found->error);
  });
  const std::error_code error = co_await result_of(operation);
  if (error) fail("could not examine its files: " + error.message());
  if (!found->lost_name.empty()) fail(found->lost_name + " was removed or replaced");
  throw_if_failed();
  for (size_t file = 0; file < kFileNames.size() && truncations_ == truncations_before; ++file) {
    if (found->files[file].bytes < least_lengths[file]) {
      fail_for_damage(static_cast<FileId>(file), "was truncated");
    }
  }
  co_return std::move(*found);
}

Task<std::vector<Disk::Hole>> WatchedDisk::find_holes(FileId file) {
  throw_if_failed();
  auto [operation, done] = begin(nullptr);
  auto holes = std::make_shared<std::vector<Disk::Hole>>();
  disk_.find_holes(file,
                   [holes, done = done](std::error_code error, std::vector<Disk::Hole> found) {
                     *holes = std::move(found);
                     done(error);
                   });
  const std::error_code error = co_await result_of(operation);
  if (error) fail_for_damage(file, "could not be searched for holes: " + error.message());
  co_return std::move(*holes);
}

void WatchedDisk::fail_for_damage(FileId file, std::string_view what) {
  fail(fmt::format("the file '{}' {}", name_of(file), what));
  throw_if_failed();
}

Task<bool> WatchedDisk::take_space(DiskRequest request, std::function<void()> ended) {
  const std::error_code error = co_await attempt(request, std::move(ended));
  if (error && error != std::errc::no_space_on_device) fail(describe(request, error));
  throw_if_failed();
  co_return !error;
}

Task<> WatchedDisk::require(DiskRequest request, std::function<void()> ended) {
  const std::error_code error = co_await attempt(request, std::move(ended));
  if (error) fail(describe(request, error));
  throw_if_failed();
}

Task<std::error_code> WatchedDisk::read_patiently(DiskRequest request) {
  constexpr int kTries = 8;
  for (int tries = 1;; ++tries) {
    const std::error_code error = co_await attempt(request);
    if (!error || tries == kTries) co_return error;
  }
}

Task<> WatchedDisk::read_or_fail(DiskRequest request) {
  const std::error_code error = co_await read_patiently(request);
  if (error) fail(describe(request, error));
  throw_if_failed();
}

void WatchedDisk::throw_if_failed() const {
  if (!failure_.empty()) throw DiskFailure(failure_);
}

std::pair<std::shared_ptr<WatchedDisk::Operation>, WatchedDisk::Callback> WatchedDisk::begin(
    std::function<void()> ended, bool changes_blocks_file) {
  if (under_way_.empty()) meter_.set_busy(true);
  const auto place = under_way_.insert(under_way_.end(), make_recycled<Operation>(loop_));
  if (!watchdog_) watch();
  return {*place, [this, alive = std::weak_ptr(alive_), place, changes_blocks_file,
                   ended = std::move(ended)](std::error_code error) {
            if (alive.expired()) return;
            if (changes_blocks_file) ++changes_of_blocks_file_;
            (*place)->result = error;
            if ((*place)->work) meter_.count(*(*place)->work);
            (*place)->finished.notify_all();
            if (place == under_way_.begin()) idle_checks_ = 0;
            under_way_.erase(place);
            if (under_way_.empty()) meter_.set_busy(false);
            if (ended) ended();
          }};
}

Task<std::error_code> WatchedDisk::result_of(std::shared_ptr<Operation> operation) {
  while (!operation->result && failure_.empty()) co_await operation->finished.wait();
  throw_if_failed();
  co_return *operation->result;
}

void WatchedDisk::watch() {
  if (hang_timeout_ == Duration::zero()) return;
  const Duration period = hang_timeout_ / kChecksPerTimeout;
  const Time too_late = loop_.now() + 2 * period;
  watchdog_ = loop_.after(period, [this, too_late] { check_progress(too_late); });
}

void WatchedDisk::check_progress(Time too_late) {
  if (under_way_.empty()) return watchdog_.reset();
  // Whatever kept this timer waiting may have kept the disk's answers waiting too.
  idle_checks_ = loop_.now() > too_late ? 0 : idle_checks_ + 1;
  if (idle_checks_ <= kChecksPerTimeout) return watch();
  fail(fmt::format("no request has ended for {:.1f} s, apart from any that overtook the oldest",
                   std::chrono::duration<double>(hang_timeout_).count()));
}

void WatchedDisk::fail(std::string_view what) {
  if (!failure_.empty()) return;
  failure_ = fmt::format("the disk of worker {} failed: {}", worker_name_, what);
  for (const auto& operation : under_way_) operation->finished.notify_all();
  if (on_failure_) on_failure_(failure_);
}

}  // namespace epocharray::store
