// Ledger records for tests, made by the real transitions.
#pragma once

#include <string>
#include <vector>

#include "ledger/record/transitions.h"

namespace epocharray {

constexpr uint64_t kLaunch = 500;

inline WorkerId worker(int number) { return WorkerId{static_cast<uint16_t>(number)}; }

/// Of workers "w1", "w2", ... on machines "m0", "m1", ... In a new ledger "wN" gets the id N.
inline std::vector<wire::Notice> notices_of(int machines, int workers_each) {
  std::vector<wire::Notice> notices(static_cast<size_t>(machines) * workers_each);
  for (int index = 0; index < std::ssize(notices); ++index) {
    wire::Notice& notice = notices[index];
    notice.mutable_seat()->set_name("w" + std::to_string(index + 1));
    notice.mutable_seat()->set_machine("m" + std::to_string(index / workers_each));
    notice.mutable_member()->set_process(1000 + index);
    notice.mutable_member()->set_has_commit(true);
    notice.set_launch(kLaunch);
  }
  return notices;
}

/// Ends the generation, and closes the next one's list.
inline void reassemble(wire::LedgerRecord& record, const std::vector<wire::Notice>& notices,
                       int accuser = 0, int accused = 0) {
  raise(record, {ErrorKind::epoch_aborted, "a test", worker(accused)}, worker(accuser));
  const Settings closer{.launch = notices[0].launch(), .resume = notices[0].resume()};
  close(record, notices, closer, record.generation() * 2);
}

inline wire::LedgerRecord running_record(const std::vector<wire::Notice>& notices) {
  wire::LedgerRecord record = new_ledger(StoreId{7}, kMinBlockBytes);
  reassemble(record, notices);
  return record;
}

}  // namespace epocharray
