// The interface to the network: calls between workers.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "io/buffer_pool.h"
#include "io/loop.h"
#include "io/task.h"

namespace epocharray {

/// Each class has its own connections, so that no message waits behind the bytes of another class.
enum class TrafficClass : uint8_t {
  control,  ///< Heartbeats, claims, stealing, and the sync's rounds.
  read,     ///< Fetches: blocks come back in the replies.
  write,    ///< Dirty ranges: blocks go out in the requests.
};

/// A control message, with bulk bytes beside it that are sent without being copied.
struct Packet {
  std::string head;
  Buffer payload;
  /// The checksum of the payload as it arrived, if the network computed that while receiving it.
  std::optional<uint32_t> received_checksum;
  /// For a request that does no harm if it is delivered twice, or long after its call has ended.
  bool is_idempotent = false;
};

/// What the network adds to each packet.
constexpr size_t kFrameHeaderBytes = 56;
constexpr size_t kMaxHeadBytes = 16 << 20;
constexpr size_t kMaxPayloadBytes = 256 << 20;
/// An idempotent call of TrafficClass::read is cheaper if its `reply_space` is at most this large.
constexpr size_t kSmallReplyBytes = 1200;

/// Sends the reply to one call. Destroying it without a reply fails the call.
class Responder {
 public:
  virtual ~Responder() = default;
  /// At most once. Does nothing if the connection is gone.
  virtual void reply(Packet packet) = 0;
};

/// What has passed over an outgoing connection so far. These are counts, not the kernel's
/// estimates.
struct Flow {
  uint64_t connection = 0;  ///< No two connections of a process have the same.
  std::string address;
  TrafficClass traffic_class{};
  uint64_t predecessor = 0;  ///< The connection that it has replaced, if any.
  uint64_t sent_bytes = 0;   ///< Handed to the operating system.
  uint64_t acknowledged_bytes = 0;
  uint64_t received_bytes = 0;
  bool is_mid_reply = false;  ///< A part of a reply is here, and the rest is still on its way.
  bool is_peer_full = false;  ///< The peer's host takes no more bytes until its worker reads.
};

/// Use and destroy it on the loop.
///
/// A request that is not idempotent is delivered at most once, and no request is sent again after
/// its connection has broken. Calls may overtake each other. They have no deadline at this level,
/// so a call to a silent peer stays open.
class Network {
 public:
  struct Outcome {
    std::string error;  ///< Empty if the reply came.
    Packet reply;
    /// The error is only that `replace` has closed the connection. The request may have arrived,
    /// or may yet arrive.
    bool was_replaced = false;
  };
  using Handler = std::function<void(Packet request, std::unique_ptr<Responder>)>;

  virtual ~Network() = default;

  /// Where peers reach this worker: "host:port".
  virtual std::string address() const = 0;

  /// Starts handing over requests. Until then they wait.
  virtual void serve(Handler handler) = 0;
  /// Payloads of TrafficClass::write land in buffers of this pool. While the pool has no free
  /// buffer, their connection is not read. Without a pool such requests fail. Other payloads land
  /// on the heap.
  virtual void receive_writes_into(BufferPool* pool) = 0;

  /// The reply's payload lands at the start of `reply_space` if there is one; if it does not fit,
  /// the call fails.
  [[nodiscard]] virtual std::unique_ptr<Pending> call(const std::string& address,
                                                      TrafficClass traffic_class, Packet request,
                                                      Buffer reply_space,
                                                      std::function<void(Outcome)> done) = 0;

  /// Whether the host of the worker at `address` says that nothing listens on this port of its.
  virtual Task<bool> is_port_closed(std::string /*address*/, uint16_t /*port*/) { co_return false; }

  /// Of the established connections that have an open call, or a message on its way.
  virtual std::vector<Flow> flows() { return {}; }
  /// Dials a successor for the connection. Once the peer has answered that, the old connection is
  /// closed, and its calls fail with `was_replaced`. If the peer does not answer, nothing changes.
  virtual void replace(uint64_t /*connection*/) {}

  /// Breaks all connections, in both directions, and lets go of their buffers. Open calls fail at
  /// both ends. It goes on listening.
  virtual void reset() = 0;
  /// Breaks only the connections that may hang or hold a buffer: the outgoing ones with an open
  /// call, any that is in the middle of a message, and any with the reply to a read still queued.
  /// Other replies that are merely queued still go out.
  virtual void reset_busy() = 0;
  /// Breaks the outgoing connections to all addresses but these.
  virtual void keep_only(const std::set<std::string>& addresses) = 0;
  /// Calls back once every reply so far has been handed to the operating system, or lost.
  virtual void flush(std::function<void()> done) = 0;
};

}  // namespace epocharray
