// The record that judge.py reads: one JSON object a line, appended by many processes.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <epocharray/epocharray.hpp>
#include <filesystem>
#include <string>
#include <vector>

namespace outside {

namespace ea = epocharray;

// The wall clock, which is the only one that the hosts share.
inline int64_t Now() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
}

std::string Json(std::integral auto number) { return std::to_string(number); }
inline std::string Json(std::string_view text) {
  std::string json = "\"";
  for (char c : text) json += c == '"' || c == '\\' || c < ' ' ? '?' : c;
  return json + '"';
}
inline std::string Json(ea::Range range) {
  return '[' + Json(range.begin) + ',' + Json(range.end) + ']';
}
inline std::string Json(const ea::ArrayInfo& info) {
  return '[' + Json(info.name) + ',' + Json(info.size) + ',' + Json(info.record_bytes) + ']';
}
template <class T>
std::string Json(const std::vector<T>& values) {
  std::string json;
  for (const T& value : values) json += (json.empty() ? "" : ",") + Json(value);
  return '[' + json + ']';
}

class Event {
 public:
  explicit Event(std::string_view kind) : text_("\n{\"kind\":" + Json(kind)) {
    Add("worker", getpid()).Add("began", Now());
  }

  Event& Add(std::string_view key, const auto& value) {
    text_ += ',' + Json(key) + ':' + Json(value);
    return *this;
  }
  Event& Add(const ea::Error& error) {
    static constexpr const char* kNames[] = {"Overlap",        "EpochAborted", "Fenced",
                                             "CacheExhausted", "OutOfDisk",    "DataUnavailable",
                                             "UsageError",     "JobFailed"};
    return Add("error", kNames[static_cast<int>(error.kind()) - 1]).Add("message", error.what());
  }
  // It starts with a newline, so that a line torn by a kill can't spoil the next.
  std::string Line() const { return text_ + ",\"ended\":" + Json(Now()) + '}'; }

 private:
  std::string text_;
};

// Unbuffered, since the process may be killed at any moment.
class Log {
 public:
  explicit Log(const std::filesystem::path& path)
      : file_(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644)) {}
  Log(const Log&) = delete;
  ~Log() { close(file_); }

  void Append(const Event& event) const {
    const std::string line = event.Line();
    if (write(file_, line.data(), line.size()) != std::ssize(line)) std::abort();
  }

 private:
  int file_;
};

}  // namespace outside
