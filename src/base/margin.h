#pragma once

namespace epocharray {

/// The largest loss that a job would survive with no operator, whichever machine or rack it hits.
enum class Margin { nothing, pretend_machine, machine, rack };

}  // namespace epocharray
