// Asking a running job for a checkpoint. A request is an empty file in a folder within the host's
// own, so it outlives any worker. The workers report the answer to their launcher, which puts it in
// the request's place.
#pragma once

#include <filesystem>
#include <optional>

#include "checkpoint/news.h"

namespace epocharray {

/// In the host's folder, while a job with --checkpoint runs there.
constexpr const char* kRequestFolder = "launcher.requests";
/// In that folder: a symbolic link to the job's folder of checkpoints.
constexpr const char* kLinkToCheckpoints = "folder";

struct CheckpointRequest {
  uint64_t id = 0;
  bool stops = false;
};

/// Returns the request's id.
uint64_t post_request(const std::filesystem::path& folder, bool stops);
/// None if the folder can't be read.
std::vector<CheckpointRequest> list_requests(const std::filesystem::path& folder);
void answer_requests(const std::filesystem::path& folder, const checkpoint::News& news);
/// Nothing while the request is open.
std::optional<checkpoint::News> take_answer(const std::filesystem::path& folder, uint64_t id);

std::string encode_news(const checkpoint::News& news);
checkpoint::News decode_news(const std::string& text);

}  // namespace epocharray
