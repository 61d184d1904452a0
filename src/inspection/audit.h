// What `epocharray verify` does: checks every copy of every block.
#pragma once

#include <nlohmann/json.hpp>

#include <filesystem>
#include <string>
#include <vector>

#include "base/settings.h"
#include "inspection/disk_audit.h"

namespace epocharray {

/// The findings have `ok`, some counts, the ranges that are `lost`, and `problems`, each a
/// sentence.
using Findings = nlohmann::ordered_json;

constexpr size_t kMaxProblemsNamed = 100;

/// The value of `lost`, for a run list of blocks.
Findings list_lost_records(std::string_view blocks, const Metadata& metadata);

/// `audits` must include that of every worker that holds an extent.
Findings findings_of(const LastCommit& commit, std::vector<DiskAudit> audits);

/// The findings as text for people.
std::string format_findings(const Findings& findings);

/// Audits the store in a launcher's --dir on one host, which it leaves untouched. Throws UsageError
/// if a job is running there.
Findings audit_folder(const std::filesystem::path& store_folder);

/// The audit as a job's program: each worker checks its own disk, and all get the same findings.
/// With `repair`, a corrupt copy is first replaced from the other replica.
Findings audit_as_worker(const Settings& worker, bool repair);

/// Collective, within a visit. The same audit, for a run list of the blocks that have no sound
/// copy.
std::string find_lost_blocks(const Settings& worker, const LastCommit& commit);

}  // namespace epocharray
