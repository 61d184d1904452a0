#include "launcher/link/command.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <fstream>
#include <map>
#include <span>

#include "base/files.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStartsFile = "launcher.starts";
constexpr size_t kMaxWrapperWords = 24;
constexpr size_t kMaxShownBytes = 300;
/// What logins and batch systems set for each host or session. A variable counts if it begins so.
constexpr std::array kVariablesOfHosts = {
    "DBUS_",           "DISPLAY=", "HOST=",   "HOSTNAME=", "HYDRA_", "INVOCATION_ID=",
    "JOURNAL_STREAM=", "KRB5",     "OLDPWD=", "OMPI_",     "PBS_",   "PMI",
    "SHLVL=",          "SLURM",    "SSH_",    "TMPDIR=",   "XDG_",   "_="};

uint64_t digest_of(std::span<const std::string> words) {
  std::string text;
  for (const std::string& word : words) text += word + '\0';
  std::array<unsigned char, SHA256_DIGEST_LENGTH> bytes{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), bytes.data());
  uint64_t digest = 0;
  std::memcpy(&digest, bytes.data(), sizeof digest);
  return digest;
}

/// The size and the time of the file at `path`, if there is one.
std::string state_of_file(const std::string& path) {
  std::error_code error;
  const uintmax_t size = fs::file_size(path, error);
  if (error) return {};
  return fmt::format("{} {}", size, fs::last_write_time(path, error).time_since_epoch().count());
}

/// Launches, by the `resume_digest` of their commands.
using Starts = std::map<uint64_t, uint64_t>;

Starts read_starts(const fs::path& folder) {
  Starts starts;
  std::ifstream file(folder / kStartsFile);
  for (uint64_t digest = 0, launch = 0; file >> digest >> launch;) starts[digest] = launch;
  return starts;
}

void write_starts(const fs::path& folder, const Starts& starts) try {
  std::string text;
  for (const auto& [digest, launch] : starts) text += fmt::format("{} {}\n", digest, launch);
  if (text.empty()) {
    fs::remove(folder / kStartsFile);
  } else {
    replace_file(folder / kStartsFile, text, Durability::synced);
  }
} catch (const std::system_error&) {
  // A full disk must not keep out the job that would make room.
}

}  // namespace

Command describe_command(const JobOptions& options) {
  const std::span words(options.command.empty() ? options.program : options.command);
  std::string shown = fmt::format("{}", fmt::join(words, " "));
  if (shown.size() > kMaxShownBytes) shown.replace(kMaxShownBytes, std::string::npos, "...");
  // Messages have one line.
  std::ranges::replace_if(
      shown, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  const size_t to_resume = options.words_to_resume != 0 ? options.words_to_resume : words.size();
  std::vector<uint64_t> unwrapped;
  for (size_t count = 1; count < std::min(words.size(), kMaxWrapperWords); ++count) {
    unwrapped.push_back(digest_of(words.subspan(count)));
  }
  return {.digest = digest_of(words),
          .unwrapped = std::move(unwrapped),
          .resume_digest = digest_of(words.first(to_resume)),
          .words = std::move(shown)};
}

uint64_t digest_of_inputs(const JobOptions& options, const std::string& host) {
  std::vector<std::string> inputs;
  for (char** each = environ; *each != nullptr; ++each) {
    const std::string_view variable = *each;
    const auto begins_with = [&](const char* start) { return variable.starts_with(start); };
    const bool is_of_host =
        std::ranges::any_of(kVariablesOfHosts, begins_with) || variable.ends_with("=" + host);
    // The tasks of a job array take their parameters from this one.
    if (!is_of_host || begins_with("SLURM_ARRAY_TASK_ID=")) inputs.emplace_back(variable);
  }
  std::ranges::sort(inputs);
  std::error_code ignored;
  inputs.push_back(fs::current_path(ignored));
  for (const std::string& word : options.program) {
    inputs.push_back(state_of_file(word));
    inputs.push_back(state_of_file(word.substr(word.find('=') + 1)));  // --option=FILE
  }
  return digest_of(inputs);
}

void note_start(const fs::path& folder, const JobOptions& options, std::vector<Settings>& workers) {
  // A rebuilt ledger knows of no launch, and a temporary store is never resumed.
  if (options.rebuild_ledger || options.folder.empty()) return;
  const Settings& launch = workers.front();
  Starts starts = read_starts(folder);
  if (!asks_to_resume(launch.start)) {
    starts[launch.command.resume_digest] = launch.launch;
    write_starts(folder, starts);
  } else if (launch.start == Start::resume) {
    for (Settings& worker : workers) worker.launch_to_resume = starts[launch.command.resume_digest];
  }
}

void forget_start(const fs::path& folder, const JobOptions& options) {
  Starts starts = read_starts(folder);
  if (starts.erase(describe_command(options).resume_digest) != 0) write_starts(folder, starts);
}

}  // namespace epocharray
