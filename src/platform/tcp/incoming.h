#pragma once

#include "platform/tcp/connection.h"

namespace epocharray::tcp {

/// The serving end of a connection. It hands over requests, and takes their replies.
///
/// Between hosts, a packet costs more than the bytes in it. So on a link with a long round trip, a
/// reply is *held* for a moment while other requests are open, and they are answered together. That
/// also frees the caller's buffers in bursts, and so its next requests share packets too.
class Incoming final : public Connection {
 public:
  /// What all of a worker's incoming connections share. It must live until all of them are closed.
  struct Service {
    Network::Handler handler;
    BufferPool* write_pool = nullptr;
    std::function<void(Incoming&)> on_closed;
    std::optional<Duration> reply_hold;  ///< As in TcpOptions.
  };

  /// Reads nothing until `resume_reading`.
  Incoming(RealLoop& loop, const Service& service, ProvenSocket proven, TrafficClass traffic_class);

  /// The reply to a read keeps its buffer until the kernel takes it, which it may never do.
  bool may_hold_buffer() const {
    return is_midway() ||
           (traffic_class() == TrafficClass::read && !is_done_through(last_ticket()));
  }

  /// Stops waiting for a buffer of the old pool.
  void on_new_write_pool();
  /// Once for each request that was handed over.
  void answer(FrameKind kind, uint64_t call, Packet packet);

 private:
  void release_replies();
  Task<> wait_for_buffer(BufferPool& pool);

  bool place_payload(const FrameHeader& header) override;
  void on_pause() override { waiting_.spawn(wait_for_buffer(*service_.write_pool)); }
  void on_frame(const FrameHeader& header, Packet packet) override;
  void on_closed(const std::string& reason) override;

  const Service& service_;
  const Duration longest_hold_;
  size_t open_requests_ = 0;
  size_t held_replies_ = 0;
  size_t held_bytes_ = 0;
  std::unique_ptr<Pending> hold_timer_;
  Scope waiting_;
};

}  // namespace epocharray::tcp
