#include "hosts/member_duty.h"

#include <algorithm>

namespace epocharray {

MemberDuty duty_under(const Bulletin& bulletin, const HostList& hosts, LedgerMemory memory) {
  using enum MemberDuty::Step;
  memory.adopted |= bulletin.slack || bulletin.founded;
  memory.endpoints.clear();
  for (const EtcdMember& member : bulletin.members) {
    if (!member.learner) memory.endpoints.push_back(hosts.etcd_client_url(member.host).text());
  }

  const auto own = std::ranges::find(bulletin.members, hosts.self, &EtcdMember::host);
  if (own == bulletin.members.end()) return {erase_member, memory};
  // A member is started afresh only once, and never as a voter, which would have forgotten its
  // votes. One whose data is lost stays down until the keeper replaces it.
  if (!own->learner || own->id == memory.joined_as) return {none, memory};
  memory.joined_as = own->id;
  return {start_learner, memory};
}

}  // namespace epocharray
