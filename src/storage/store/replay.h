// Rebuilds a store's state from its manifest files. It does no I/O, and is safe on any input.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "storage/store/block_table.h"
#include "storage/store/files.h"
#include "storage/store/frame.h"
#include "storage/store/store.h"

namespace epocharray::store {

/// The manifest file in use, and where its log goes on.
struct ManifestPosition {
  FileId file{1};
  uint64_t sequence = 0;
  uint64_t salt = 0;
  uint64_t log_offset = 0;
  uint64_t end_offset = 0;
  /// Where the frame begins that was written last. While the log is empty, that is the head.
  uint64_t last_offset = 0;
  /// That of the log's next frame. An older reader looks at the head's format, and would take a
  /// frame of a later one for a torn tail. So only a checkpoint raises it.
  uint32_t format_version = kFormatVersion;
  /// Whether the last frame is a tentative outcome.
  bool ends_tentatively = false;
};

/// A store as its manifest describes it. No two of its blocks share a page.
struct Replayed : Contents {
  Store::Metadata metadata;
  /// Describes any corruption found. Empty if a mere crash could have left the files like this.
  std::string damage;
  /// The latest commit that a frame of either file is known to name. It is later than `committed`
  /// if records have been lost, or if a checkpoint was interrupted.
  Stamp latest_named;
  /// That of the log's last prepare, whatever its outcome.
  Stamp last_prepared;
  /// Whether `committed` would be forgotten if one frame were lost.
  bool is_named_once = false;
  bool repeats_commits = false;  ///< As in the head.
  ManifestPosition position;
  uint64_t blocks_label = 0;

  /// Whether a tentative outcome, or the spare file, names the prepared epoch as committed.
  bool has_recorded_prepared() const { return prepared == latest_named; }
};

using ManifestBytes = std::array<std::string_view, kManifestFiles>;

/// Throws UsageError for an unknown format. `whose` names the files' owner in that message.
Replayed replay(const ManifestBytes& files, std::string_view whose);

/// Makes a page that can't be read count as corrupt. Only the spare file may have such pages: in
/// the file in use, an error that passes would cost records that are still there.
void mark_unreadable(const Buffer& page);
/// What an older version wrote does not tell whether the unreadable file has taken over from it.
bool is_spare(FileId file, const Replayed& store);

/// Applies the prepared epoch to `store` if it was `committed`, and otherwise discards it.
void resolve_prepared(Replayed& store, bool committed);

}  // namespace epocharray::store
