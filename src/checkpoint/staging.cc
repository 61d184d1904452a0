#include "checkpoint/staging.h"

#include <fmt/format.h>

#include "base/run_list.h"
#include "checkpoint/member.h"

namespace epocharray::checkpoint {

Task<OwnershipMap> Staging::take_stock(Member& member, const Manifest& checkpoint,
                                       uint32_t copies) {
  const WorkerId self = member.peers.self();
  std::string name = fmt::format("{} {} {} {}", checkpoint.store(), checkpoint.sequence(), copies,
                                 checkpoint.commit().SerializeAsString());
  if (!member.state.keeps_staged() || name != checkpoint_) {
    member.state.drop_staged();
    member.state.keep_staged();
    checkpoint_ = std::move(name);
    tokens_ = {{self, member.context.loop.random()}};
    copied_.clear();
  }
  co_await forget_lost_copies(member);

  OwnershipMap own;
  for (const auto& [extent, backup] : copied_) own.set(extent, {self, backup});
  Part mine;
  mine.set_staged(own.encode());
  const Part all = co_await member.meet(mine);
  OwnershipMap kept;
  for_each_in(all.staged(), [&](uint64_t extent, uint32_t placement) {
    kept.set(ExtentId{extent}, Placement::unpack(placement));
  });

  Store& store = member.state.store();
  for (const ExtentId extent : store.staged_extents()) {
    for (uint32_t at = 0; at < kExtentBlocks && !kept.at(extent).includes(self); ++at) {
      if (store.is_staged(block_at(extent, at))) store.stage_zeros(block_at(extent, at));
    }
  }
  co_await member.meet();  // No new block may arrive before the old ones are freed.
  co_return kept;
}

Task<> Staging::forget_lost_copies(Member& member) {
  const WorkerId self = member.peers.self();
  const Roster& roster = member.peers.roster();
  Part mine;
  Part::Token& token = *mine.add_tokens();
  token.set_worker(raw(self));
  token.set_token(tokens_.at(self));
  const Part all = co_await member.meet(mine);
  std::map<WorkerId, uint64_t> tokens;
  for (const Part::Token& each : all.tokens())
    tokens[WorkerId{static_cast<uint16_t>(each.worker())}] = each.token();
  const std::map<WorkerId, uint64_t> before = std::exchange(tokens_, tokens);
  if (roster.is_leaving(self)) copied_.clear();
  std::erase_if(copied_, [&](const auto& entry) {
    const WorkerId backup = entry.second;
    return backup != WorkerId::none &&
           (!tokens.contains(backup) || tokens.at(backup) != before.at(backup) ||
            roster.is_leaving(backup) || roster.same_rack(self, backup));
  });
}

}  // namespace epocharray::checkpoint
