// What a worker and `epocharray-parquet` send each other: a head of JSON, and then bytes.
#pragma once

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace epocharray::parquet_link {

using Json = nlohmann::json;

/// A column's values as a worker holds them: little-endian, of fixed size, and back to back.
struct Values {
  std::string name;
  std::string type;                  ///< As NumPy spells it.
  std::vector<std::uint64_t> shape;  ///< Of one row's value. A length of 0 is not known yet.
  std::string unit;
  bool has_null = false;  ///< Whether an integer may be missing, and is then `null`.
  std::int64_t null = 0;
  int field = 0;  ///< Its place in the file's schema.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Values, name, type, shape, unit, has_null, null, field)

struct Message {
  Json head;
  std::string bytes;
};

/// The key of the file's metadata that has the annotations (tables/annotations.h).
inline constexpr char kAnnotationsKey[] = "epocharray";
inline constexpr std::string_view kMagic = "PAR1";

/// False if the other side is gone.
inline bool transfer(std::span<char> rest, const auto& some) {
  while (!rest.empty()) {
    const ssize_t count = some(rest.data(), rest.size());
    if (count == 0 || (count < 0 && errno != EINTR)) return false;
    if (count > 0) rest = rest.subspan(count);
  }
  return true;
}

/// The head goes as MessagePack, in which a path need not be UTF-8.
inline bool send_message(int socket, Message message) {
  std::string head;
  Json::to_msgpack(message.head, head);
  std::array<std::uint64_t, 2> sizes{head.size(), message.bytes.size()};
  head.insert(0, reinterpret_cast<char*>(sizes.data()), sizeof sizes);
  const auto some = [=](char* from, size_t size) { return send(socket, from, size, MSG_NOSIGNAL); };
  return transfer(head, some) && transfer(message.bytes, some);
}

inline std::optional<Message> receive_message(int socket) {
  const auto some = [=](char* into, size_t size) { return recv(socket, into, size, MSG_WAITALL); };
  std::array<std::uint64_t, 2> sizes{};
  if (!transfer({reinterpret_cast<char*>(sizes.data()), sizeof sizes}, some)) return std::nullopt;
  std::string head(sizes[0], '\0'), bytes(sizes[1], '\0');
  if (!transfer(head, some) || !transfer(bytes, some)) return std::nullopt;
  return Message{Json::from_msgpack(head), std::move(bytes)};
}

}  // namespace epocharray::parquet_link
