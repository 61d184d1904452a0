// Old folders of workers that were moved out of the way of a refill, since each may be the original
// of a store that was copied. `DIR/worker-3` at epoch 12 becomes `DIR/set-aside/epoch-12/worker-3`.
// Everything here blocks.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

namespace epocharray {

inline constexpr const char* kSetAsideName = "set-aside";

struct SetAsideFolder {
  std::string path;
  uint64_t bytes = 0;  ///< The disk space that it takes.
};

/// Durably moves a worker's folder, and returns its new path. A crash leaves all of the folder in
/// one of the two places. But a link or a mount point stays, and only its `file_names` move, into a
/// `set-aside` within it. Throws std::system_error.
std::filesystem::path move_folder_aside(const std::filesystem::path& data_folder,
                                        std::span<const std::string> file_names, uint64_t epoch);

/// Completes such a move of single files, if a crash has interrupted one. Call it before opening
/// them. Throws std::system_error.
void finish_moving_aside(const std::filesystem::path& data_folder,
                         std::span<const std::string> file_names);

/// Those of a --dir, or of one host's or machine's part of it, in the order of their paths.
std::vector<SetAsideFolder> find_set_aside(const std::filesystem::path& folder);

/// Durably removes one. An interruption leaves no part of it under its name.
void discard(const SetAsideFolder& folder);

/// Notes that the folder is of a store which `run` has given up for a checkpoint.
void mark_given_up(const std::filesystem::path& old_folder, uint64_t run);
/// A worker's folders that are marked so.
std::vector<SetAsideFolder> find_given_up(const std::filesystem::path& data_folder, uint64_t run);
/// They are in the way if the new store can't grow to one and a half times their size, or can't be
/// rewritten in one epoch.
enum class GivenUp { none, is_kept, is_in_the_way };
GivenUp look_at_given_up(const std::filesystem::path& data_folder, uint64_t run);

/// Why an empty worker must stay out of its job: a refill beside the folder that it has set aside
/// would fill the disk, and so end the job on all hosts. Empty if it may join. A folder that is
/// given up does not count, since the job frees it.
std::string why_no_room_to_refill(const std::filesystem::path& data_folder);

}  // namespace epocharray
