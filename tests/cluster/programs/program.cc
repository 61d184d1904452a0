#include "program.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <thread>
#include <vector>

#include "base/files.h"
#include "base/hash.h"
#include "launcher/link/launcher_link.h"

namespace epocharray::test {
namespace {

constexpr uint64_t kWordsAtOnce = 1 << 14;

}  // namespace

uint64_t parameter(const std::string& name, uint64_t otherwise) {
  const char* text = std::getenv(("TEST_" + name).c_str());
  return text != nullptr ? std::stoull(text) : otherwise;
}

void say(const std::string& line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

// Flags are files in the working folder, which is the test's own.
bool is_first_time(const std::string& name) {
  return bool(Descriptor(open((name + ".flag").c_str(), O_CREAT | O_EXCL | O_CLOEXEC, 0600)));
}

void raise_flag(const std::string& name) { is_first_time(name); }

void wait_for_flag(const std::string& name) {
  while (!std::filesystem::exists(name + ".flag")) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

uint64_t word_at(uint64_t index, uint64_t version) {
  return version == 0 ? 0 : scramble(scramble(version) + index);
}

void fill(const Words& array, Range range, uint64_t version) {
  for (uint64_t index = range.begin; index < range.end;) {
    for (uint64_t& word :
         array.overwrite({index, std::min(range.end, array.block_of(index).end)})) {
      word = word_at(index++, version);
    }
  }
}

testing::AssertionResult holds(const Words& array, Range range, uint64_t version) {
  std::vector<uint64_t> words;
  for (uint64_t index = range.begin; index < range.end;) {
    words.resize(std::min(kWordsAtOnce, range.end - index));
    array.get(index, words);
    for (const uint64_t word : words) {
      if (word != word_at(index++, version)) {
        return testing::AssertionFailure()
               << fmt::format("word {} of '{}' is {:#x}, which is not version {}", index - 1,
                              array.name(), word, version);
      }
    }
  }
  return testing::AssertionSuccess();
}

Range part_of(const RawArray& array, int index, int count) {
  index %= count;
  return {array.size() * index / count, array.size() * (index + 1) / count};
}

Words array_of_extents(Job& job, const std::string& name, uint64_t extents) {
  const Words array = job.array<uint64_t>(name, 0);
  array.resize(extents * array.records_per_extent());
  return array;
}

void sum_counters(const Job& job) {
  for (const auto& [name, value] : job.counters()) job.sum(name, value);
}

Totals totals_of(const Results& results) {
  Totals totals;
  for (const std::string& name : results.names()) totals[name] = results.integer(name);
  return totals;
}

void report(const Job& job, const Totals& totals) {
  if (job.rank() == 0) report_result(nlohmann::json(totals).dump());
}

}  // namespace epocharray::test
