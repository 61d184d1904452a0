// A checkpoint's one small file, which names its data files and holds all that is not blocks.
#pragma once

#include "base/run_list.h"
#include "checkpoint/format/checkpoint.pb.h"
#include "cluster/metadata/metadata.h"

namespace epocharray::checkpoint {

constexpr uint32_t kFormatVersion = 1;
/// Among the `required_features` of a checkpoint that was published under a head.
constexpr const char* kHeadsFeature = "heads";

std::string encode_manifest(const Manifest& manifest);
/// Throws DataUnavailable if the bytes are damaged, and UsageError if they need a later version of
/// epocharray. `path` is for those messages. The calls below are safe on whatever this returns.
Manifest decode_manifest(std::string_view bytes, const std::string& path);

/// The number by which users know the checkpoint, as `Metadata::shown_epoch` gives it.
inline uint64_t shown_epoch(const Manifest& manifest) {
  return manifest.commit().epoch() - manifest.beginnings();
}

/// A serialized wire::Snapshot in two parts. The saved phases may take a gigabyte, and a worker
/// that copies them often is taken for silent.
struct SplitSnapshot {
  /// `snapshot` must outlive it. Throws Malformed.
  explicit SplitSnapshot(std::string_view snapshot);
  std::string rest;
  std::string_view saved_phases;
};
std::string with_saved_phases(std::string rest, std::string_view saved_phases);

wire::Run run_of(const Manifest& checkpoint);

/// Makes it a checkpoint that can only be published while `head` is the last.
void put_under_head(Manifest& manifest, uint64_t head);

/// For `Manifest::metadata`. `Metadata(block_bytes, bytes)` reads it, and has an empty map then.
std::string portable_metadata(const Metadata& metadata);

/// A run list from the checkpoint's extents to their files' places in `files()`.
std::string extents_of(const Manifest& manifest);
/// The same, unpacked for searching.
std::vector<Run> files_of_extents(const Manifest& manifest);

/// Throws UsageError unless the commit of `next` is that of `last`, or descends from it.
void check_descends(const Manifest& next, const Manifest& last, const std::string& folder);

/// Adds to `next` the files of `base` that are worth keeping, for those of their extents that are
/// in the run list `unchanged`. Whatever `extents_of(next)` then lacks has to be written. A file is
/// left out once most of it is dead, and so are the smallest increments once there are many.
///
/// `base` must be the checkpoint just before `next`, since pruning protects no others' files.
void share_files(const Manifest& base, std::string_view unchanged, Manifest& next);

}  // namespace epocharray::checkpoint
