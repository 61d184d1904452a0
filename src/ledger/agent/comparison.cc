#include "ledger/agent/comparison.h"

namespace epocharray {

/// The reads are linearizable, so between sound members neither the epoch nor the revision falls
/// from one read to the next.
Task<Comparison> compare_members(LedgerEnv& env, uint64_t ledger, std::string host,
                                 std::string other_host) {
  using enum Comparison;
  using Sample = std::optional<LedgerEnv::Sample>;
  const Sample before = co_await env.sample(host, ledger, 0);
  if (!before) co_return unknown;
  const Sample other = co_await env.sample(other_host, ledger, 0);
  if (!other) co_return unknown;
  if (before->is_intact != other->is_intact) co_return before->is_intact ? better : worse;
  if (before->revision == other->revision && before->digest == other->digest) co_return same;
  const Sample after = co_await env.sample(host, ledger, 0);
  if (!after) co_return unknown;

  // The epoch comes first, because it has a checksum.
  if (other->epoch < before->epoch) co_return better;
  if (after->epoch < other->epoch) co_return worse;
  if (other->revision < before->revision) co_return better;
  if (after->revision < other->revision) co_return worse;
  const Sample then = co_await env.sample(host, ledger, other->revision);
  if (!then) co_return unknown;
  co_return then->digest == other->digest ? same : different;
}

std::vector<EtcdMember> other_voters(std::vector<EtcdMember> members, const std::string& host) {
  std::erase_if(members,
                [&](const EtcdMember& member) { return member.learner || member.host == host; });
  return members;
}

}  // namespace epocharray
