// Compares what two launches' programs may read besides their arguments (`Inputs` in
// base/settings.h).
#pragma once

#include "base/settings.h"
#include "rpc/wire/records.pb.h"

namespace epocharray {

wire::Inputs encode_inputs(const Inputs& inputs);

/// Whether nothing differs that both are held to.
bool agree(const wire::Inputs& a, const wire::Inputs& b);

/// What differs, as a value for --may-differ. Empty if they agree.
std::string differences(const wire::Inputs& a, const wire::Inputs& b);

/// Whether one host has left behind the variables that the other has now. Then they are not each
/// host's own: a study's loop has gone on there.
bool are_out_of_step(const wire::Inputs& a, const wire::Inputs& b);

/// From now on, `job` holds nobody to that in which `host` differs from it.
void allow_differences(wire::Inputs& job, const wire::Inputs& host);

}  // namespace epocharray
