#include "ledger/backends/confirmed_reads.h"

namespace epocharray {
namespace {

using Found = ConfirmedReads::Found;

/// A transaction that writes nothing is served as a linearizable read, with no disk I/O.
Json request_for(const std::vector<Json>& ranges) {
  Json request;
  for (const Json& range : ranges) request["success"].push_back({{"request_range", range}});
  return request;
}

/// One key alone is a record's delta. Any other read may bring a list of all workers.
EtcdClient::Size size_of(const std::vector<Json>& ranges) {
  const bool is_one_key = ranges.size() == 1 && !ranges[0].contains("range_end");
  return is_one_key ? EtcdClient::Size::small : EtcdClient::Size::large;
}

Found header_of(const Json& reply) {
  return {.revision = etcd::number_at(reply.at("header"), "revision"),
          .member = etcd::number_at(reply.at("header"), "member_id")};
}

Found found_in(const Json& reply) {
  Found found = header_of(reply);
  for (const Json& response : reply.at("responses")) {
    found.ranges.push_back(response.at("response_range").value("kvs", Json::array()));
  }
  return found;
}

}  // namespace

Task<Found> read_ranges(EtcdClient& client, std::vector<Json> ranges) {
  const Json reply = co_await client.call("kv/txn", request_for(ranges), size_of(ranges));
  co_return found_in(reply);
}

/// A lone voter may have gained others at any time. Its list of members comes from its log, and not
/// from its database.
Task<bool> ConfirmedReads::has_second_member() {
  if (knows_second_member()) co_return true;
  const Json list = co_await first_.call("cluster/member/list", Json::object());
  std::vector<std::string> voters;
  for (const Json& member : list.at("members")) {
    if (!member.value("isLearner", false)) voters.push_back(member.at("clientURLs").at(0));
  }
  if (voters.size() < 2) co_return false;
  first_.set_endpoints(voters);
  second_.set_endpoints(voters);
  co_return true;
}

Task<Found> ConfirmedReads::read(std::vector<Json> ranges) {
  for (size_t pair = 0; pair <= first_.endpoint_count(); ++pair) {
    Found earlier = co_await read_ranges(first_, ranges);
    const bool has_second = co_await has_second_member();
    if (!has_second) co_return earlier;
    Found later = co_await ask_other_than(earlier.member, ranges);
    if (later.ranges == earlier.ranges) {
      earlier.revision = std::min(earlier.revision, later.revision);
      co_return earlier;
    }
    // A write may have come between the two. The later answer is recent enough, whichever member is
    // sound, but it needs a second member's word too.
    if (later.revision > earlier.revision) {
      const bool is_true = co_await is_confirmed(later, ranges);
      if (is_true) co_return later;
    }
    change_members();
  }
  throw std::runtime_error("no two of its members agree");
}

/// Reads at the revision of `found`, so that further writes can't starve the reader.
Task<bool> ConfirmedReads::is_confirmed(const Found& found, std::vector<Json> ranges) {
  for (Json& range : ranges) range["revision"] = std::to_string(found.revision);
  const std::string endpoint = first_.current_endpoint();
  try {
    const Json reply = co_await first_.call_once("kv/txn", request_for(ranges), size_of(ranges));
    const Found check = found_in(reply);
    co_return check.member != found.member&& check.ranges == found.ranges;
  } catch (const std::runtime_error&) {
    // It may never reach that revision, or have compacted it. The caller moves on from it, and a
    // second step could skip the only sound pair.
    first_.move_to(endpoint);
    co_return false;
  }
}

Task<Found> ConfirmedReads::ask_other_than(uint64_t member, std::vector<Json> ranges) {
  second_.move_past(first_.current_endpoint());
  for (size_t tries = 0; tries < second_.endpoint_count(); ++tries) {
    Found found = co_await read_ranges(second_, ranges);
    if (found.member != member) co_return found;
    second_.move_past(second_.current_endpoint());
  }
  throw std::runtime_error("only one of its members answers");
}

/// A member that has applied the write needs no word from the leader to tell what became of it.
/// That saves two round trips of three, and the write has mostly got there before this request.
Task<Found> ConfirmedReads::ask_about_write(uint64_t member, uint64_t revision, Json range) {
  second_.move_past(first_.current_endpoint());
  const std::optional<Json> reply = co_await second_.read_stale(range);
  if (reply) {
    Found found = header_of(*reply);
    found.ranges.push_back(reply->value("kvs", Json::array()));
    if (found.member != member && found.revision >= revision) co_return found;
  }
  const std::vector<Json> ranges(1, range);
  co_return co_await ask_other_than(member, ranges);
}

Task<bool> ConfirmedReads::ping() {
  const bool has_answered = co_await first_.ping();
  if (!has_answered || !knows_second_member()) co_return has_answered;
  second_.move_past(first_.current_endpoint());
  co_return co_await second_.ping();
}

void ConfirmedReads::change_members() {
  first_.distrust_answers();
  second_.distrust_answers();
  second_.move_to(first_.current_endpoint());
}

}  // namespace epocharray
