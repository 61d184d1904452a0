// Puts the audits of a store's disks together, into what `epocharray verify` reports.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "inspection/disk_audit.h"

namespace epocharray {

/// The findings have `ok`, some counts, and `problems`, each a sentence.
using Findings = nlohmann::ordered_json;

/// `audits` must include that of every worker that holds an extent.
Findings findings_of(const LastCommit& commit, const std::vector<DiskAudit>& audits);

/// The same for people.
std::string format_findings(const Findings& findings);

}  // namespace epocharray
