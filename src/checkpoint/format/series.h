// The checkpoints in one folder: finding, adding and pruning them, with no locks.
//
// They are numbered in sequence. A writer takes the number after the last, writes and syncs data
// files whose names have that number, and then publishes the manifest under it, which only one
// writer can do. A checkpoint shares files only with the one just before it. So a file whose number
// is taken, and which no manifest names, will never be needed again, whoever is still writing.
//
// An attempt makes its draft before any of its data files, and can publish only by renaming it. So
// to remove the draft ends that attempt, even if its writer is only paused. It publishes only if
// the head that its manifest names is the last (heads.h), and whoever adds a head then ends all
// attempts. So the rename succeeds only while no other job has begun on the folder's checkpoints.
//
// An attempt may also take the files that another has written or taken, if that one still had its
// draft after it had made its own. So data files are removed only while no other draft is left.
//
// All tasks may throw the folder's std::system_error.
#pragma once

#include <set>

#include "checkpoint/format/manifest.h"
#include "io/shared_folder.h"

namespace epocharray::checkpoint {

/// The numbers of the folder's checkpoints, in ascending order.
Task<std::vector<uint64_t>> list_sequences(SharedFolder& folder);

/// Nothing if it has been pruned. Throws as `decode_manifest` does.
Task<std::optional<Manifest>> read_manifest(SharedFolder& folder, uint64_t sequence);

/// The last checkpoint, or nothing if the folder has none. If that one is damaged this throws as
/// `decode_manifest` does: it never gives an earlier one instead.
Task<std::optional<Manifest>> read_last(SharedFolder& folder);

/// What a writer needs to know of the folder. It goes on beyond manifests that are damaged.
struct SeriesEnd {
  /// Whether the next checkpoint may share the files of `last_sound`.
  bool has_base() const { return last_sound && damage.empty() && last_sound->may_be_shared(); }

  uint64_t next_sequence = 1;
  std::optional<Manifest> last_sound;
  /// What is wrong with the last manifest, if anything.
  std::string damage;
};
Task<SeriesEnd> read_end(SharedFolder& folder);

/// What CKPT[@EPOCH] means: the last checkpoint, or the last one of that epoch. Throws UsageError
/// if there is none, and DataUnavailable if it is damaged. Both name the epochs that can be read.
Task<Manifest> find_manifest(SharedFolder& folder, std::optional<uint64_t> epoch,
                             std::optional<uint64_t> sequence = std::nullopt);

/// An attempt's manifest, which is empty until it is published.
struct Draft {
  std::string name;
  std::unique_ptr<SharedFile> file;
};
/// `attempt` is random.
Task<Draft> begin_attempt(SharedFolder& folder, uint64_t sequence, uint64_t attempt);

/// Makes the checkpoint exist, durably. Its data files must have been synced. Throws UsageError if
/// another job has added a head, or has published under its number or a later one, and
/// DataUnavailable if one of its files is not in the folder.
Task<> publish(SharedFolder& folder, const Manifest& manifest, Draft& draft);

/// Ends one attempt, or else all, from the number `next_sequence` on, and removes their files. If
/// some writer gets on meanwhile, the data files are left to a later call or to `prune`.
Task<> remove_unpublished(SharedFolder& folder, uint64_t next_sequence,
                          std::optional<uint64_t> attempt = std::nullopt);

/// The same for all attempts but that of `own`, and for all of their files but those in `taken`.
Task<> remove_other_attempts(SharedFolder& folder, FileName own, std::set<std::string> taken);

/// Removes all but the last `keep` checkpoints of `run`, and then the files that no checkpoint
/// needs, those of failed attempts included. It may be interrupted anywhere.
Task<> prune(SharedFolder& folder, uint64_t run, size_t keep);

}  // namespace epocharray::checkpoint
