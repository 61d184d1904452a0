// The names of the files in a folder of checkpoints.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "checkpoint/format/checkpoint.pb.h"

namespace epocharray::checkpoint {

std::string manifest_name(uint64_t sequence);
/// Of a manifest that is still being written.
std::string draft_name(uint64_t sequence, uint64_t attempt);
std::string data_file_name(const FileName& name);

enum class FileKind { manifest, draft, data };
struct ParsedName {
  uint64_t sequence = 0;
  FileKind kind = FileKind::data;
  uint64_t attempt = 0;  ///< Unless it is a manifest.
};
/// Nothing unless one of the calls above gives this name.
std::optional<ParsedName> parse_name(const std::string& name);

/// Older releases take the manifest of this number for the last, and refuse it. It is no
/// checkpoint.
constexpr uint64_t kBarrierSequence = 999'999'999'999;

std::string head_name(uint64_t number);
std::string head_draft_name(uint64_t random);
/// The highest number of a head, or 0.
uint64_t last_head_among(const std::vector<std::string>& names);

/// Of a file that says how a run's program has fared after the run's last checkpoint. If it is
/// empty, a named run has succeeded. It gets a line `failed LAUNCH` for each launch that has not.
constexpr std::string_view kSuccessMarkPrefix = "succeeded-";
std::string success_mark_name(uint64_t run);
/// With a ledger's id, it names the file which says that the ledger's job stopped at a checkpoint.
constexpr const char* kStopMarkPrefix = "stopped-";
/// Of the file in which release 0.3.0 kept the id of the store of the folder's latest job.
constexpr const char* kLatestStoreName = "latest-store";
/// Whether it is one of those three kinds.
bool is_name_of_mark(const std::string& name);

}  // namespace epocharray::checkpoint
