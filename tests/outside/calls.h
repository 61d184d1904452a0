// Makes calls on arrays, and records what each sent and got back.
#pragma once

#include <zlib.h>

#include <condition_variable>
#include <list>
#include <mutex>

#include "record.h"

namespace outside {

enum Call {
  kRead,
  kGet,
  kReadBatch,
  kGetScattered,
  kGather,
  kWrite,
  kOverwrite,
  kPut,
  kWriteBatch,
  kOverwriteBatch,
  kDiscard,
  kScatter,
  kCalls,
};
inline constexpr const char* kCallNames[] = {
    "read",      "get", "read_batch",  "get_scattered",   "gather",  "write",
    "overwrite", "put", "write_batch", "overwrite_batch", "discard", "scatter"};

struct Request {
  Call call;
  ea::RawArray array;
  std::vector<ea::Range> ranges;  // Of one record each, for gather and scatter.
  uint64_t source = 0;            // Where in the pool a write's bytes start.
};

inline uint64_t Crc(std::span<const std::byte> bytes, uint64_t crc = 0) {
  return crc32_z(crc, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
}

// Threads take turns only where they would race on the same bytes, and log within their turn. So
// the log's order is one in which a worker's calls can be replayed.
class Caller {
 public:
  Caller(const Log& log, std::span<const std::byte> pool) : log_(log), pool_(pool) {}

  // Returns after an error that lets the epoch go on, and throws any other.
  void Make(const Request& request) {
    const Turn turn(*this, request);
    Event event("call");
    event.Add("call", kCallNames[request.call]).Add("array", request.array.name());
    event.Add("ranges", request.ranges);
    try {
      Perform(request, event);
      log_.Append(event);
    } catch (const ea::Error& error) {
      log_.Append(event.Add(error));
      using enum ea::ErrorKind;
      if (error.kind() != overlap && error.kind() != usage && error.kind() != cache_exhausted)
        throw;
    }
  }

 private:
  using Writes = std::vector<ea::Checkout<std::byte>>;

  class Turn {
   public:
    Turn(Caller& caller, const Request& request) : caller_(caller), request_(request) {
      std::unique_lock lock(caller.mutex_);
      const auto races = [&](const Request* other) { return Race(request, *other); };
      caller.done_.wait(lock, [&] { return std::ranges::none_of(caller.running_, races); });
      caller.running_.push_back(&request);
    }
    ~Turn() {
      const std::lock_guard lock(caller_.mutex_);
      caller_.running_.remove(&request_);
      caller_.done_.notify_all();
    }

   private:
    Caller& caller_;
    const Request& request_;
  };

  static bool Race(const Request& a, const Request& b) {
    if (std::max(a.call, b.call) < kWrite || a.array.name() != b.array.name()) return false;
    for (ea::Range x : a.ranges) {
      for (ea::Range y : b.ranges) {
        if (x.begin < y.end && y.begin < x.end) return true;
      }
    }
    return false;
  }

  void Perform(const Request& request, Event& event) const {
    const auto& [call, array, ranges, source] = request;
    uint64_t bytes = 0;
    for (ea::Range range : ranges) bytes += range.size() * array.info().record_bytes;
    std::vector<std::byte> copy(call == kGet || call == kGetScattered || call == kGather ? bytes
                                                                                         : 0);
    std::vector<uint64_t> indices;
    for (ea::Range range : ranges) indices.push_back(range.begin);
    std::vector<ea::Checkout<const std::byte>> reads;
    Writes writes;
    switch (call) {
      case kRead:
        reads.push_back(array.read(ranges[0]));
        break;
      case kGet:
        array.get(ranges[0].begin, copy);
        break;
      case kReadBatch:
        reads = array.read_batch(ranges);
        break;
      case kGetScattered:
        array.get_scattered(ranges, copy);
        break;
      case kGather:
        array.gather(indices, copy);
        break;
      case kScatter:
        array.scatter(indices, pool_.subspan(source, bytes));
        break;
      case kWrite:
        writes.push_back(array.write(ranges[0]));
        break;
      case kOverwrite:
        writes.push_back(array.overwrite(ranges[0]));
        break;
      case kPut:
        array.put(ranges[0].begin, pool_.subspan(source, bytes));
        break;
      case kWriteBatch:
        writes = array.write_batch(ranges);
        break;
      case kOverwriteBatch:
        writes = array.overwrite_batch(ranges);
        break;
      default:
        array.discard(ranges[0]);
    }
    if (source % 16 == 0) usleep(500);  // Lets other threads evict and flush around the checkouts.

    uint64_t seen = Crc(copy);
    for (const auto& checkout : reads) seen = Crc(checkout.span(), seen);
    for (const auto& checkout : writes) seen = Crc(checkout.span(), seen);
    if (call <= kWrite || call == kWriteBatch) event.Add("seen", seen);
    if (call == kOverwrite || call == kOverwriteBatch) event.Add("shown", seen);
    if (call >= kWrite && call != kDiscard) event.Add("source", source);
    if (!writes.empty()) Finish(request, std::move(writes), event);
  }

  // Fills the checkouts, perhaps reads beside them, and ends them in one of three ways.
  void Finish(const Request& request, Writes writes, Event& event) const {
    const std::byte* from = pool_.data() + request.source;
    for (const auto& checkout : writes) {
      std::copy_n(from, checkout.size(), checkout.begin());
      from += checkout.size();
    }
    if (request.source % 3 == 0) event.Add("beside", ReadAgain(request));
    if (request.source % 7 == 0) {
      for (auto& checkout : writes) checkout.cancel();
      event.Add("dropped", "cancelled");
    } else if (request.source % 7 == 1) {
      try {
        const Writes unwound = std::move(writes);
        request.array.read({0, request.array.size() + 1});
      } catch (const ea::UsageError&) {
        event.Add("dropped", "unwound");
      }
    }
  }

  static uint64_t ReadAgain(const Request& request) {
    uint64_t crc = 0;
    for (const auto& checkout : request.array.read_batch(request.ranges)) {
      crc = Crc(checkout.span(), crc);
    }
    return crc;
  }

  const Log& log_;
  std::span<const std::byte> pool_;
  std::mutex mutex_;
  std::condition_variable done_;
  std::list<const Request*> running_;
};

}  // namespace outside
