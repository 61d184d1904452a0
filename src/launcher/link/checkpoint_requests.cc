#include "launcher/link/checkpoint_requests.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "launcher/link/secret.h"

namespace epocharray {
namespace checkpoint {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(News, attempt, epoch, error, written_bytes, seconds, is_new,
                                   stops, is_last, finished_run, requests)
}  // namespace checkpoint

namespace {

namespace fs = std::filesystem;

fs::path path_of(const fs::path& folder, CheckpointRequest request) {
  return folder / fmt::format("{}{}", request.id, request.stops ? ".stop" : ".take");
}

fs::path path_of_answer(const fs::path& folder, uint64_t id) {
  return folder / fmt::format("{}.answer", id);
}

}  // namespace

uint64_t post_request(const fs::path& folder, bool stops) {
  const CheckpointRequest request{random_id(), stops};
  write_file(path_of(folder, request), "", Durability::cached);
  return request.id;
}

std::vector<CheckpointRequest> list_requests(const fs::path& folder) {
  std::vector<CheckpointRequest> requests;
  std::error_code error;
  for (fs::directory_iterator each(folder, error); each != end(each); each.increment(error)) {
    CheckpointRequest request{.stops = each->path().extension() == ".stop"};
    const bool has_id = absl::SimpleAtoi(each->path().stem().string(), &request.id);
    if (has_id && each->path() == path_of(folder, request)) requests.push_back(request);
  }
  return requests;
}

void answer_requests(const fs::path& folder, const checkpoint::News& news) {
  for (const CheckpointRequest& request : list_requests(folder)) {
    if (std::ranges::count(news.requests, request.id) == 0) continue;
    try {
      if (!request.stops) {
        write_file(path_of_answer(folder, request.id), encode_news(news), Durability::cached);
      }
    } catch (const std::system_error&) {
      // Whoever asked finds the request gone without an answer, and says so.
    }
    std::error_code ignored;
    fs::remove(path_of(folder, request), ignored);
  }
}

std::optional<checkpoint::News> take_answer(const fs::path& folder, uint64_t id) {
  std::string text;
  if (fs::exists(path_of(folder, {id}))) return std::nullopt;
  if (!std::getline(std::ifstream(path_of_answer(folder, id)), text)) {
    throw std::runtime_error("the request for a checkpoint is gone, and has no answer");
  }
  fs::remove(path_of_answer(folder, id));
  return decode_news(text);
}

std::string encode_news(const checkpoint::News& news) {
  return nlohmann::json(news).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

checkpoint::News decode_news(const std::string& text) { return nlohmann::json::parse(text); }

}  // namespace epocharray
