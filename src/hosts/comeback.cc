#include "hosts/comeback.h"

#include <algorithm>

namespace epocharray {

namespace {

/// The store was then moved or restored as a whole, and they are all that there is.
bool most_are_old(std::span<const Inventory> voters) {
  return 2 * std::ranges::count_if(voters, &Inventory::had_old_member) > std::ssize(voters);
}

}  // namespace

bool is_turn_of(const std::string& host, std::span<const Inventory> voters) {
  const auto is_candidate = [&](const Inventory& voter) {
    return voter.member == MemberState::held && (!voter.had_old_member || most_are_old(voters));
  };
  const auto own = std::ranges::find(voters, host, &Inventory::host);
  if (own == voters.end() || !is_candidate(*own)) return false;
  // A bare quorum can elect nobody without the vote of the best log among them.
  const auto comes_first = [&](const Inventory& other) {
    return other.member == MemberState::running ||
           (is_candidate(other) &&
            std::tie(other.last_entry, other.host) > std::tie(own->last_entry, own->host));
  };
  return std::ranges::count_if(voters, comes_first) <= std::ssize(voters) / 2;
}

}  // namespace epocharray
