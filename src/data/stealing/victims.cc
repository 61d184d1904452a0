#include "data/stealing/victims.h"

namespace epocharray {
namespace {

constexpr int kMaxSizeForAskingAll = 33;

/// Which other positions in a ring of `size` to ask: all of them in a small ring, and in a large
/// ring those at distances of 1, 2, 4, ... That takes few connections, and work still spreads
/// everywhere in a few steals.
std::vector<int> places_to_ask(int own, int size) {
  std::vector<int> places;
  for (int distance = 1; 2 * distance <= size;
       distance = size <= kMaxSizeForAskingAll ? distance + 1 : distance * 2) {
    places.push_back((own + distance) % size);
    if (2 * distance < size) places.push_back((own + size - distance) % size);
  }
  return places;
}

}  // namespace

std::vector<WorkerId> neighbours_of(const Roster& roster, WorkerId thief) {
  const auto members = roster.members_on(roster.member(thief).machine);
  std::vector<WorkerId> victims;
  for (const int place : places_to_ask(roster.place_on_machine(thief), std::ssize(members))) {
    victims.push_back(members[place].id);
  }
  return victims;
}

std::vector<WorkerId> counterparts_of(const Roster& roster, WorkerId thief) {
  std::vector<WorkerId> victims;
  for (const int machine : places_to_ask(roster.member(thief).machine, roster.machines())) {
    const auto members = roster.members_on(machine);
    victims.push_back(members[roster.place_on_machine(thief) % members.size()].id);
  }
  return victims;
}

}  // namespace epocharray
