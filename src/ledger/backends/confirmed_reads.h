// Reads of etcd that two of its members agree on.
//
// Raft keeps the members' logs equal, but each member answers from its own database, and tests each
// swap against it. One whose database is damaged goes on voting, and nothing in its answers shows
// the damage. Of two members that agree, one is sound.
#pragma once

#include "ledger/backends/etcd_client.h"

namespace epocharray {

class ConfirmedReads {
 public:
  /// What one member has found.
  struct Found {
    /// For each range, the array of its keys and values.
    std::vector<Json> ranges;
    uint64_t revision = 0;
    uint64_t member = 0;
  };

  /// Both clients must have the same endpoints.
  ConfirmedReads(EtcdClient& first, EtcdClient& second) : first_(first), second_(second) {}

  /// Call it after a member has answered. If there is no second, that one's word is taken.
  Task<bool> has_second_member();

  /// A linearizable read of these requests for "kv/range". Throws as EtcdClient does, and if no two
  /// members agree.
  Task<Found> read(std::vector<Json> ranges);
  /// The same read, on the word of any one member but `member`.
  Task<Found> ask_other_than(uint64_t member, std::vector<Json> ranges);
  /// The same for one range, as of `revision` or later, which `member` has just written.
  Task<Found> ask_about_write(uint64_t member, uint64_t revision, Json range);
  /// Whether the members that the next read would ask are within reach.
  Task<bool> ping();
  /// After two members have disagreed. Which of them is damaged is unknown, so pairs take turns.
  void change_members();

 private:
  /// The endpoints are all the voters, and any quorum of several has two.
  bool knows_second_member() const { return first_.endpoint_count() >= 2; }
  Task<bool> is_confirmed(const Found& found, std::vector<Json> ranges);

  EtcdClient& first_;
  EtcdClient& second_;
};

/// Asks one member for its latest state.
Task<ConfirmedReads::Found> read_ranges(EtcdClient& client, std::vector<Json> ranges);

}  // namespace epocharray
