// Conversions between messages and the types that the code works with. `parse` and `decode` throw
// Malformed.
#pragma once

#include <string_view>

#include "base/ids.h"
#include "base/interval_set.h"
#include "base/malformed.h"
#include "rpc/wire/messages.pb.h"

namespace epocharray::wire {

template <class Message>
Message parse(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw Malformed(message.GetTypeName());
  }
  return message;
}

Intervals encode(const IntervalSet& set);
/// All bytes must lie below `limit`.
IntervalSet decode(const Intervals& intervals, uint32_t limit);

inline Stamp last_commit(const LedgerRecord& record) {
  return {Generation{record.commit_generation()}, Epoch{record.commit_epoch()}};
}

}  // namespace epocharray::wire
