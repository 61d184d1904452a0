// Compares what two launches' programs may read besides their arguments (`Inputs` in
// base/settings.h).
#pragma once

#include <optional>
#include <span>

#include "base/settings.h"
#include "rpc/wire/records.pb.h"

namespace epocharray {

wire::Inputs encode_inputs(const Inputs& inputs);

/// Whether nothing differs that both are held to.
bool agree(const wire::Inputs& a, const wire::Inputs& b);

/// What differs, as a value for --may-differ. Empty if they agree. A module has its path in `b`.
std::string differences(const wire::Inputs& a, const wire::Inputs& b);

/// What keeps `hosts` from taking up a stopped `run`, besides their `differences`: the folders that
/// have changed, and a named run's variables. The value is for --may-differ. It lacks the variables
/// that neither the run nor the first of the hosts has.
std::optional<std::string> changes_since(const wire::Run& run,
                                         std::span<const wire::Inputs* const> hosts);

/// Gives the `job` of a named run the variables on which its `hosts` agree.
void share_variables(wire::Inputs& job, std::span<const wire::Inputs* const> hosts);

/// For a `job` that continues a `run`: a file that was not there when the run began is its output,
/// unless it is a module. If the two agree, the job is held to all that the run was, and no more.
void inherit_inputs(wire::Inputs& job, const wire::Inputs& run);

/// The names of those files of `own` that the `job` does not have, such as the ones that it has
/// made.
std::vector<std::string> files_outside(const wire::Inputs& job, const Inputs& own);

/// The names of the folders that are inputs of `job`, but for those in which `own` may differ.
std::vector<std::string> folders_to_compare(const wire::Inputs& job, const Inputs& own);

/// From now on, `job` holds nobody to a variable in which the `hosts` that start it differ: it is
/// each host's own. But if one host has left behind the value
/// that another has now, that is a study's parameter, and their loops are at different turns. Hosts
/// that all come straight from one job are at the same turn.
void allow_own_inputs(wire::Inputs& job, std::span<const wire::Inputs* const> hosts);

}  // namespace epocharray
