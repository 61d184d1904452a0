// Lets a request be sent again on a new connection, and still take effect only once.
#pragma once

#include <boost/intrusive/list.hpp>
#include <map>

#include "io/network.h"
#include "rpc/wire/messages.pb.h"

namespace epocharray {

/// The caller's side, for one peer: numbers the calls, and tells the peer which have ended.
class CallNumbers {
 public:
  /// A call is open for as long as this exists.
  struct Call : boost::intrusive::list_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    uint64_t number = 0;
  };

  /// A call that `may_wait_long` is listed by itself, so that the peer can forget later ones.
  void open(Call& call, bool may_wait_long);
  /// Sets the request's `ended_below` and `waiting`.
  void report_ended(wire::Request& request) const;

 private:
  using List = boost::intrusive::list<Call, boost::intrusive::constant_time_size<false>>;

  uint64_t last_ = 0;
  List prompt_;  // Both oldest first.
  List waiting_;
};

/// The receiver's side, for one peer: what has become of each numbered call that the peer may still
/// have open. Copies of a request may arrive in any order, and long after their call has ended.
class CallLog {
 public:
  /// Returns the responder through which the request is to be answered. Returns null for a repeat,
  /// which must not be carried out. The one reply goes to the copy that was sent last.
  ///
  /// Replies are kept until the peer has them, except those that read back a block: such a reply
  /// lies in a scarce buffer, so the block is read again.
  std::unique_ptr<Responder> admit(const wire::Request& request,
                                   std::unique_ptr<Responder> responder);
  size_t size() const { return calls_.size(); }

 private:
  struct Call;
  class Recorder;

  void forget_ended(const wire::Request& request);

  uint64_t ended_below_ = 0;  // A lower number that `calls_` lacks belongs to an ended call.
  /// Null for a call whose request has yet to arrive.
  std::map<uint64_t, std::shared_ptr<Call>> calls_;
};

}  // namespace epocharray
