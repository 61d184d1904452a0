// What `epocharray ls` shows.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "inspection/last_commit.h"

namespace epocharray {

nlohmann::ordered_json list_store(const LastCommit& commit);

/// The listing as text for people.
std::string format_listing(const nlohmann::ordered_json& listing);

/// As one line. Names and attributes are any bytes, so those that are not UTF-8 are replaced.
std::string format_json(const nlohmann::ordered_json& json);

}  // namespace epocharray
