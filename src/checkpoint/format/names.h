// The names of the files in a folder of checkpoints.
#pragma once

#include <optional>
#include <string>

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

/// Of a file that says how a run's program has fared after the run's last checkpoint. If it is
/// empty, a named run has succeeded. It gets a line `failed LAUNCH` for each launch that has not.
constexpr std::string_view kSuccessMarkPrefix = "succeeded-";
std::string success_mark_name(uint64_t run);
/// With a ledger's id, it names the file which says that the ledger's job stopped at a checkpoint.
constexpr const char* kStopMarkPrefix = "stopped-";
/// Of the file with the id of the store on which the folder's latest job on several hosts has run.
constexpr const char* kLatestStoreName = "latest-store";

}  // namespace epocharray::checkpoint
