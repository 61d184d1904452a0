#include "cluster/collectives/barrier.h"

#include "cluster/collectives/changes.h"

namespace epocharray {

Task<wire::Changes> barrier(Context& context, Peers& peers, Rounds& rounds, Scope& scope,
                            wire::Changes mine) {
  mine.mutable_outcome()->mutable_step()->set_kind(wire::Step::BARRIER);
  mine.set_reporter(raw(peers.self()));
  Task<wire::Changes> round = rounds.exchange<wire::Changes>(
      wire::Round::DRAIN, std::move(mine),
      [&roster = peers.roster()](wire::Changes& into, wire::Changes other) {
        combine(into, std::move(other), roster);
      },
      [](wire::Changes&) -> Task<> { co_return; });
  Future<wire::Changes> all(context.loop);
  scope.spawn([](Task<wire::Changes> round, std::function<void(wire::Changes)> done) -> Task<> {
    done(co_await round);
  }(std::move(round), all.callback()));
  co_return co_await all.get();
}

}  // namespace epocharray
