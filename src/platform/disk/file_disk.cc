#include "platform/disk/file_disk.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <climits>
#include <cstdlib>
#include <deque>
#include <list>
#include <mutex>
#include <optional>

#include "base/ids.h"
#include "base/set_aside.h"
#include "io/huge_pages.h"
#include "platform/disk/contiguous_area.h"
#include "platform/disk/data_folder.h"
#include "platform/disk/disk_call.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using Kind = DiskRequest::Kind;
using Done = std::function<void(std::error_code)>;

constexpr auto kStopLimit = std::chrono::seconds(2);
/// The depth of the third queue, which holds the few syncs and changes of a file's size.
constexpr size_t kOtherDepth = 4;
/// How many reads a thread of the program starts at its desk. More gain by an I/O thread's merging.
constexpr size_t kDeskDepth = 4;
/// Whole blocks are left to the I/O threads, which merge them with the prefetches that follow.
constexpr size_t kMaxDeskReadBytes = 16 << 10;
/// How many of the newest waiting calls a request is tried against for a merge.
constexpr size_t kMergeWindow = 64;
/// The worker counts as reading for this long after a read.
constexpr Duration kReadingTime = 200ms;

struct MergedCall;
using MergedCalls = std::list<MergedCall, RecyclingAllocator<MergedCall>>;

/// A call, with the requests that were merged into it. It is made and destroyed on the loop.
struct MergedCall : DiskCall {
  using Request = std::pair<DiskRequest, Done>;
  std::vector<Request, RecyclingAllocator<Request>> requests;
  MergedCalls::iterator position;
  std::span<std::byte> bounce_buffer;  ///< For all of its bounces.
  ContiguousArea* area = nullptr;      ///< Of that buffer.
  bool is_foreign = false;             ///< A read of another worker's file.
  Time queued_at{};
  Time started_at{};
  std::optional<size_t> desk;  ///< Where it is to start, unless an I/O thread comes first.
  bool runs_alone = false;     ///< No other call on our own files may be under way beside it.
};

/// Reads, writes and all other calls each have a queue, so that no kind waits behind another.
constexpr size_t kQueues = 3;
struct Queue {
  size_t depth;
  std::deque<MergedCall*> waiting;
  std::vector<ContiguousArea> areas;
};

/// One I/O thread's share of the calls. That thread starts them, copies their bytes, and is told of
/// their end.
struct Channel {
  std::shared_ptr<DiskEngine> threads;
  std::shared_ptr<DiskEngine> uring;
  std::array<size_t, kQueues> under_way{};
  uint64_t write_bytes_under_way = 0;
  uint64_t write_window_bytes = UINT64_MAX;  ///< See FileDiskOptions. The first write bounds it.
};

/// The reads that a thread of the program starts itself, and waits for.
struct DeskChannel : Channel {
  bool is_refused = false;  ///< It could get no engine.
};

size_t queue_number(Kind kind) { return kind == Kind::read ? 0 : kind == Kind::write ? 1 : 2; }

std::span<std::byte> bytes_of(const iovec& piece) {
  return {static_cast<std::byte*>(piece.iov_base), piece.iov_len};
}

/// Queues the requests, merges adjacent ones, and hands the resulting calls to an engine. Asio's
/// pending handlers hold references to the scheduler, so it may outlive the FileDisk. A handler
/// that runs after `close` does nothing.
///
/// The queues have a lock of their own, so that the I/O threads keep the disk busy without waiting
/// for the loop. Only the requests' callbacks run on the loop.
class Scheduler : public std::enable_shared_from_this<Scheduler> {
 public:
  Scheduler(RealLoop& loop, const std::string& folder, FileDiskOptions options)
      : loop_(loop),
        options_(options),
        folder_(std::make_unique<DataFolder>(folder)),
        channels_(loop.io_threads()),
        queues_{{{options.depth}, {options.depth}, {kOtherDepth}}} {
    if (!options.contiguous || !ContiguousArea::is_available()) return;
    queue_of(Kind::read).areas.resize(options.bounce_areas);
    queue_of(Kind::write).areas.resize(options.bounce_areas);
  }

  void start_engines() {
    const size_t depth = 2 * options_.depth + kOtherDepth;
    for (size_t index = 0; index < channels_.size(); ++index) {
      const auto finished = [weak = weak_from_this(), index](std::span<DiskCall* const> calls) {
        if (const auto self = weak.lock()) self->poll(self->channels_[index], calls);
      };
      Channel& channel = channels_[index];
      channel.threads = make_thread_engine(loop_.context(index), finished, depth);
      if (options_.io_uring && std::getenv("EPOCHARRAY_NO_IO_URING") == nullptr)
        channel.uring = make_uring_engine(loop_, index, finished, depth);
    }
  }

  void open(std::vector<std::string> names, std::function<void(Disk::Opened)> done) {
    auto work = [this, names = std::move(names)] { return folder_->open(names, options_.direct); };
    run_on_thread(std::move(work), [this, done = std::move(done)](std::error_code error) {
      Disk::Opened opened{error};
      for (const DataFolder::File& file : folder_->files()) opened.file_bytes.push_back(file.bytes);
      done(std::move(opened));
    });
  }

  void set_aside(uint64_t epoch, std::function<void(Disk::SetAside)> done) {
    const auto result = std::make_shared<Disk::SetAside>();
    const auto move = [this, epoch, result] {
      *result = folder_->set_aside(epoch);
      return std::error_code();
    };
    run_on_thread(
        move, [result, done = std::move(done)](std::error_code) { done(std::move(*result)); },
        /*runs_alone=*/true);
  }

  void examine(std::function<void(Disk::Examined)> done) {
    const auto found = std::make_shared<Disk::Examined>();
    const auto is_unsure = std::make_shared<bool>(false);
    const Done report = [found, done = std::move(done)](std::error_code error) {
      found->error = error;
      done(std::move(*found));
    };
    const auto look = [this, found, is_unsure] {
      *found = folder_->examine();
      *is_unsure = folder_->may_have_open_writer();
      return found->error;
    };
    run_on_thread(look, [this, found, is_unsure, report](std::error_code error) {
      if (error || !*is_unsure) return report(error);
      run_on_thread([this, found] { return (*found = folder_->examine_alone()).error; }, report,
                    /*runs_alone=*/true);
    });
  }

  void find_holes(FileId file, std::function<void(std::error_code, std::vector<Disk::Hole>)> done) {
    const auto holes = std::make_shared<std::vector<Disk::Hole>>();
    run_on_thread(
        [this, file, holes] { return folder_->find_holes(file, *holes); },
        [holes, done = std::move(done)](std::error_code error) { done(error, std::move(*holes)); });
  }

  void start(DiskRequest request, Done done) {
    const std::lock_guard lock(mutex_);
    if (request.kind == Kind::read) reading_until_ = loop_.now() + kReadingTime;
    if (request.buffer) is_reading_ = loop_.now() < reading_until_;
    MergedCall* const before = request.buffer ? neighbour_of(request, Side::before) : nullptr;
    MergedCall* const after = request.buffer ? neighbour_of(request, Side::after) : nullptr;
    if (before == nullptr && after != nullptr) {
      return prepend(*after, std::move(request), std::move(done));
    }
    append(before != nullptr ? *before : add_call(request), std::move(request), std::move(done));
    if (before != nullptr && after != nullptr) try_to_join(*before, *after);
  }

  void close() {
    {
      const std::lock_guard lock(mutex_);
      is_closed_ = true;
    }
    bool have_stopped = true;
    const auto stop = [&](const Channel& channel) {
      for (DiskEngine* engine : {channel.uring.get(), channel.threads.get()}) {
        if (engine != nullptr) have_stopped &= engine->stop(have_stopped ? kStopLimit : 0s);
      }
    };
    std::ranges::for_each(channels_, stop);
    std::ranges::for_each(desks_, stop);
    if (have_stopped) {
      calls_.clear();
      folder_.reset();
      return;
    }
    // The disk hangs. The kernel may yet use the buffers and the files, so we keep them for good.
    never_freed_ = shared_from_this();
  }

 private:
  Queue& queue_of(Kind kind) { return queues_[queue_number(kind)]; }
  const DataFolder::File& file_of(const DiskRequest& request) const {
    if (request.foreign_file) return *request.foreign_file;
    return folder_->files().at(static_cast<size_t>(request.file));
  }

  void run_on_thread(std::function<std::error_code()> work, Done done, bool runs_alone = false) {
    const std::lock_guard lock(mutex_);
    MergedCall& call = add_call(Kind::truncate);
    call.runs_alone = runs_alone;
    call.other_work = std::move(work);
    append(call, DiskRequest{}, std::move(done));
  }

  MergedCall& add_call(Kind kind, std::optional<size_t> desk = std::nullopt) {
    MergedCall& call = calls_.emplace_back();
    call.position = std::prev(calls_.end());
    call.kind = kind;
    call.desk = desk;
    if (kind == Kind::write) call.queued_at = loop_.now();
    queue_of(kind).waiting.push_back(&call);
    if (desk) {
      loop_.after_unlock([self = shared_from_this(), desk] { self->poll_at_desk(*desk, {}); });
    } else if (const auto index = choose_channel(queue_number(kind))) {
      loop_.after_unlock([self = shared_from_this(), index] { self->post_poll(*index); });
    }
    return call;
  }

  /// The desk whose thread will wait for this request, if it may start it too.
  std::optional<size_t> desk_for(const DiskRequest& request) {
    if (request.buffer.size() > kMaxDeskReadBytes) return std::nullopt;
    const std::optional<size_t> desk = loop_.desk_of_turn();
    if (!desk || request.kind != Kind::read || !request.buffer || !file_of(request).is_direct ||
        !channels_[0].uring)
      return std::nullopt;
    const std::deque<MergedCall*>& waiting = queue_of(Kind::read).waiting;
    const bool is_next = waiting.empty() || waiting.back()->desk == desk;
    return is_next && waiting.size() < kDeskDepth && !desks_[*desk].is_refused ? desk
                                                                               : std::nullopt;
  }

  /// A queued call starts when an I/O thread next polls the queues, which leaves time for adjacent
  /// requests to merge with it. This returns the channel to which the caller must post that poll:
  /// nothing if a poll is posted already, or if all channels are full. It prefers the calling
  /// thread's channel, since that thread need not be woken.
  std::optional<size_t> choose_channel(size_t queue) {
    if (is_poll_posted_) return std::nullopt;
    const std::optional<size_t> own = loop_.own_io_thread();
    const size_t first = own ? *own : loop_.next_io_thread();
    for (size_t tried = 0; tried < channels_.size(); ++tried) {
      const size_t index = (first + tried) % channels_.size();
      if (is_full(channels_[index], queue)) continue;
      is_poll_posted_ = true;
      return index;
    }
    return std::nullopt;
  }

  void post_poll(size_t index) {
    boost::asio::post(loop_.context(index), [self = shared_from_this(), index] {
      self->poll(self->channels_[index], {});
    });
  }

  MergedCall& add_call(const DiskRequest& request) {
    MergedCall& call = add_call(request.kind, desk_for(request));
    call.descriptor = file_of(request).descriptor.get();
    call.is_direct = file_of(request).is_direct;
    call.is_foreign = request.foreign_file != nullptr;
    call.is_for_blocks = request.is_for_blocks;
    call.offset = request.offset;
    call.bytes = request.bytes;
    return call;
  }

  bool is_full(const Channel& channel, size_t queue) const {
    if (channel.under_way[queue] >= queues_[queue].depth) return true;
    const std::deque<MergedCall*>& waiting = queues_[queue].waiting;
    return is_reading_ && queue == queue_number(Kind::write) && !waiting.empty() &&
           channel.write_bytes_under_way >= channel.write_window_bytes &&
           loop_.now() < waiting.front()->queued_at + options_.longest_write_delay;
  }

  bool may_grow(const MergedCall& call, uint64_t bytes, size_t pieces) const {
    if (is_reading_ && call.kind == Kind::write &&
        call.bytes >= options_.least_write_window_bytes) {
      return false;
    }
    return call.bytes + bytes <= options_.merge_bytes && call.pieces.size() + pieces <= IOV_MAX;
  }

  enum class Side { before, after };

  /// A waiting call that the request can be merged with.
  MergedCall* neighbour_of(const DiskRequest& request, Side side) {
    const std::deque<MergedCall*>& waiting = queue_of(request.kind).waiting;
    const int descriptor = file_of(request).descriptor.get();
    for (size_t age = 0; age < std::min(kMergeWindow, waiting.size()); ++age) {
      MergedCall* call = waiting[waiting.size() - 1 - age];
      const bool touches = side == Side::before
                               ? call->offset + call->bytes == request.offset
                               : request.offset + request.buffer.size() == call->offset;
      // A call that is waiting for its second try has its bounce buffer already.
      if (touches && call->descriptor == descriptor && !call->error &&
          may_grow(*call, request.buffer.size(), 1)) {
        return call;
      }
    }
    return nullptr;
  }

  /// For waiting calls, once a request has closed the gap between them.
  void try_to_join(MergedCall& first, MergedCall& second) {
    EA_CHECK(first.offset + first.bytes == second.offset);
    if (!may_grow(first, second.bytes, second.pieces.size())) return;
    for (auto& [request, done] : second.requests)
      append(first, std::move(request), std::move(done));
    std::erase(queue_of(second.kind).waiting, &second);
    calls_.erase(second.position);
  }

  static void prepend(MergedCall& call, DiskRequest&& request, Done&& done) {
    call.offset = request.offset;
    append(call, std::move(request), std::move(done));
    std::ranges::rotate(call.pieces, std::prev(call.pieces.end()));
    std::ranges::rotate(call.requests, std::prev(call.requests.end()));
  }

  static void append(MergedCall& call, DiskRequest&& request, Done&& done) {
    if (request.buffer) call.pieces.push_back({request.buffer.data(), request.buffer.size()});
    call.bytes += request.buffer.size();
    if (call.requests.size() == 1) call.requests.reserve(DiskCall::kUsualPieces);
    call.requests.emplace_back(std::move(request), std::move(done));
  }

  /// On the channel's thread, off the loop: starts what can be started, and reports what has
  /// finished.
  void poll(Channel& channel, std::span<DiskCall* const> finished) {
    std::unique_lock lock(mutex_);
    if (is_closed_) return;
    if (finished.empty()) is_poll_posted_ = false;
    const DiskCalls ended = retire(channel, finished);
    const Batch batch = take_waiting(channel);
    lock.unlock();
    carry_out(channel, batch, ended);
  }

  /// Like `poll`, for a desk. Its thread calls it with nothing `finished`, to start its reads. All
  /// else that can start is left to an I/O thread.
  void poll_at_desk(size_t desk, std::span<DiskCall* const> finished) {
    std::unique_lock lock(mutex_);
    if (is_closed_) return;
    DeskChannel& channel = desks_[desk];
    const DiskCalls ended = retire(channel, finished);
    Batch batch;
    const size_t reads = queue_number(Kind::read);
    Queue& queue = queues_[reads];
    while (finished.empty() && channel.under_way[reads] < kDeskDepth && may_start_next(queue) &&
           queue.waiting.front()->desk == desk && has_engine(desk) && give_bounce_buffer(queue)) {
      take_next(channel, reads, batch);
    }
    for (size_t number = 0; number < kQueues && !batch.next_channel; ++number) {
      if (may_start_next(queues_[number])) batch.next_channel = choose_channel(number);
    }
    lock.unlock();
    carry_out(channel, batch, ended);
  }

  bool has_engine(size_t desk) {
    DeskChannel& channel = desks_[desk];
    if (channel.uring || channel.is_refused) return !channel.is_refused;
    const auto finished = [weak = weak_from_this(), desk](std::span<DiskCall* const> calls) {
      if (const auto self = weak.lock()) self->poll_at_desk(desk, calls);
    };
    channel.uring = make_uring_engine(loop_, desk % channels_.size(), finished, kDeskDepth,
                                      /*is_for_desk=*/true);
    channel.is_refused = channel.uring == nullptr;
    return !channel.is_refused;
  }

  struct Batch {
    DiskCalls for_uring;
    DiskCalls for_threads;
    std::optional<size_t> next_channel;  ///< Takes the calls that don't fit in this channel.
  };

  Batch take_waiting(Channel& channel) {
    Batch batch;
    for (size_t number = 0; number < kQueues; ++number) {
      Queue& queue = queues_[number];
      while (!is_full(channel, number) && may_start_next(queue) && give_bounce_buffer(queue)) {
        take_next(channel, number, batch);
      }
      if (is_full(channel, number) && may_start_next(queue) && !batch.next_channel) {
        batch.next_channel = choose_channel(number);
      }
    }
    return batch;
  }

  void take_next(Channel& channel, size_t number, Batch& batch) {
    MergedCall* call = queues_[number].waiting.front();
    queues_[number].waiting.pop_front();
    call->desk.reset();
    own_calls_under_way_ += call->is_foreign ? 0 : 1;
    is_one_running_alone_ = call->runs_alone;
    const bool suits_uring = call->is_direct && (!call->pieces.empty() || call->kind == Kind::sync);
    const bool is_second_try = static_cast<bool>(call->error);
    const bool uses_uring = channel.uring && suits_uring && !is_second_try;
    (uses_uring ? batch.for_uring : batch.for_threads).push_back(call);
    ++channel.under_way[number];
    if (call->kind == Kind::write) begin_write(channel, *call);
  }

  /// Without the mutex.
  void carry_out(Channel& channel, const Batch& batch, const DiskCalls& ended) {
    if (batch.next_channel) post_poll(*batch.next_channel);
    if (!batch.for_uring.empty()) channel.uring->start(batch.for_uring);
    if (!batch.for_threads.empty()) channel.threads->start(batch.for_threads);
    if (ended.empty()) return;
    loop_.dispatch([self = shared_from_this(), ended] {
      for (DiskCall* call : ended) {
        if (!self->is_closed_) self->report(*static_cast<MergedCall*>(call));
      }
    });
  }

  void begin_write(Channel& channel, MergedCall& call) const {
    channel.write_bytes_under_way += call.bytes;
    call.started_at = loop_.now();
  }

  /// A window's worth of prompt writes doubles the window, and one of slow writes halves it.
  void end_write(Channel& channel, const MergedCall& call) const {
    channel.write_bytes_under_way -= call.bytes;
    uint64_t window = std::min(channel.write_window_bytes, options_.depth * options_.merge_bytes);
    const bool is_slow = loop_.now() - call.started_at > options_.target_write_time;
    window = is_slow ? window - std::min(window, call.bytes / 2) : window + call.bytes;
    channel.write_window_bytes = std::max(window, options_.least_write_window_bytes);
  }

  /// Once it is the turn of a call that runs alone, nothing else starts until that one has ended.
  bool may_start_next(const Queue& queue) {
    if (queue.waiting.empty() || is_one_running_alone_) return false;
    const std::deque<MergedCall*>& others = queue_of(Kind::truncate).waiting;
    if (others.empty() || !others.front()->runs_alone) return true;
    return queue.waiting.front()->runs_alone && own_calls_under_way_ == 0;
  }

  /// Gives the first call in the queue a bounce buffer for its pieces that are in small pages.
  /// False if none is free.
  static bool give_bounce_buffer(Queue& queue) {
    MergedCall& call = *queue.waiting.front();
    if (queue.areas.empty() || !call.is_direct || call.area != nullptr) return true;
    absl::InlinedVector<iovec*, kExtentBlocks> scattered;
    size_t bytes = 0;
    for (iovec& piece : call.pieces) {
      if (HugePages::contain(bytes_of(piece))) continue;
      scattered.push_back(&piece);
      bytes += piece.iov_len;
    }
    if (!ContiguousArea::suits(bytes)) return true;
    for (ContiguousArea& area : queue.areas) {
      call.bounce_buffer = area.take(bytes);
      if (call.bounce_buffer.empty()) continue;
      call.area = &area;
      std::byte* next = call.bounce_buffer.data();
      for (iovec* piece : scattered) {
        call.bounces.push_back({bytes_of(*piece), next});
        piece->iov_base = std::exchange(next, next + piece->iov_len);
      }
      return true;
    }
    return false;
  }

  /// Returns those that need not be made again.
  DiskCalls retire(Channel& channel, std::span<DiskCall* const> finished) {
    DiskCalls ended;
    for (DiskCall* call : finished) {
      if (retire(channel, *static_cast<MergedCall*>(call))) ended.push_back(call);
    }
    return ended;
  }

  /// False if the call has to be made again.
  bool retire(Channel& channel, MergedCall& call) {
    Queue& queue = queue_of(call.kind);
    --channel.under_way[queue_number(call.kind)];
    if (call.kind == Kind::write) end_write(channel, call);
    own_calls_under_way_ -= call.is_foreign ? 0 : 1;
    if (call.runs_alone) is_one_running_alone_ = false;
    // `interrupted` means that io_uring did only part of the call, or none. The call is queued
    // again with its bounce buffer, and the thread engine then repeats it in full.
    if (call.error == std::errc::interrupted) {
      queue.waiting.push_front(&call);
      return false;
    }
    if (call.area != nullptr) call.area->give_back(call.bounce_buffer);
    return true;
  }

  /// On the loop.
  void report(MergedCall& call) {
    std::error_code error = call.error ? call.error : std::error_code();
    if (error.value() == EDQUOT || error.value() == EFBIG) error.assign(ENOSPC, error.category());
    auto requests = std::move(call.requests);
    calls_.erase(call.position);
    // One bad sector should not spoil the reads that happened to be merged with it.
    const bool retry_singly = error && requests.size() > 1 && requests[0].first.kind == Kind::read;
    for (auto& [request, done] : requests) {
      if (is_closed_) return;
      if (retry_singly) {
        const std::lock_guard lock(mutex_);
        append(add_call(request), std::move(request), std::move(done));
      } else {
        done(error);
      }
    }
  }

  RealLoop& loop_;
  const FileDiskOptions options_;
  std::unique_ptr<DataFolder> folder_;
  MergedCalls calls_;
  std::shared_ptr<Scheduler> never_freed_;

  std::mutex mutex_;  // For what follows, and for the calls that are waiting.
  std::vector<Channel> channels_;
  std::array<DeskChannel, Desk::kCount> desks_;
  std::array<Queue, kQueues> queues_;
  size_t own_calls_under_way_ = 0;
  bool is_one_running_alone_ = false;
  bool is_poll_posted_ = false;
  Time reading_until_{};
  bool is_reading_ = false;  // As of the last read or write.
  bool is_closed_ = false;   // Set on the loop, which may therefore read it without the mutex.
};

class FileDisk final : public Disk {
 public:
  explicit FileDisk(std::shared_ptr<Scheduler> scheduler) : scheduler_(std::move(scheduler)) {
    scheduler_->start_engines();
  }
  ~FileDisk() override { scheduler_->close(); }

  void open(std::vector<std::string> names, std::function<void(Opened)> done) override {
    scheduler_->open(std::move(names), std::move(done));
  }
  void set_aside(uint64_t epoch, std::function<void(SetAside)> done) override {
    scheduler_->set_aside(epoch, std::move(done));
  }
  void start(DiskRequest request, Done done) override {
    scheduler_->start(std::move(request), std::move(done));
  }
  void examine(std::function<void(Examined)> done) override {
    scheduler_->examine(std::move(done));
  }
  void find_holes(FileId file,
                  std::function<void(std::error_code, std::vector<Hole>)> done) override {
    scheduler_->find_holes(file, std::move(done));
  }

 private:
  std::shared_ptr<Scheduler> scheduler_;
};

}  // namespace

std::unique_ptr<Disk> open_file_disk(RealLoop& loop, const std::string& folder,
                                     FileDiskOptions options) {
  return std::make_unique<FileDisk>(std::make_shared<Scheduler>(loop, folder, options));
}

}  // namespace epocharray
