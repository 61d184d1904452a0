// What `epocharray ls` shows.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "inspection/checkpoint_reader.h"
#include "inspection/last_commit.h"

namespace epocharray {

nlohmann::ordered_json list_store(const LastCommit& commit);
/// It also has `checkpoint`, which tells of this one, and `checkpoints`, of all in the folder.
nlohmann::ordered_json list_checkpoint(const CheckpointReader& reader);

/// The listing as text for people.
std::string format_listing(const nlohmann::ordered_json& listing);

/// As one line. Names and attributes are any bytes, so those that are not UTF-8 are replaced.
std::string format_json(const nlohmann::ordered_json& json);

}  // namespace epocharray
