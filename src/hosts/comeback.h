// When a member of etcd that may have forgotten something can vote again.
//
// Raft counts on each member to remember what it has acknowledged. One whose disk was put back does
// not, and with another that merely lags it would be a majority that undoes commits. So a member is
// held back unless its launcher knows that its log is whole. There are two ways out:
//
// - The others accept a write without it. A majority then has all that it could have forgotten.
// - All voters' launchers answer. Those with the longest logs then start, just enough of them for a
//   quorum, and the rest go the first way.
//
// Nothing less will do: a voter that is silent may be the only one left that knows of a commit.
#pragma once

#include <span>

#include "hosts/inventory.h"

namespace epocharray {

/// Whether the held member on `host` is to start now. `voters` has the answer of every voter's
/// launcher. Does no I/O.
bool is_turn_of(const std::string& host, std::span<const Inventory> voters);

}  // namespace epocharray
