// For commands such as `verify` that run as a job's program, and must leave the store's last run
// resumable.
#pragma once

#include <functional>

#include "base/settings.h"
#include "epocharray/job.hpp"

namespace epocharray {

/// Joins the job, calls `look` until no abort interrupts it, and leaves. The store's last run can
/// still be resumed afterwards. Like any job, it begins to rebuild the copies that were lost.
void visit_store(Settings worker, const std::function<void(Job&)>& look);

}  // namespace epocharray
