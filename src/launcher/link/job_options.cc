#include "launcher/link/job_options.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <cmath>

#include "epocharray/errors.hpp"
#include "launcher/link/command.h"
#include "launcher/link/folder_checks.h"
#include "launcher/link/secret.h"

namespace epocharray {
namespace {

constexpr std::string_view kUnitLetters = "KMGTP";
constexpr std::chrono::milliseconds kMinFailureTimeout{100};

std::optional<double> bytes_in_unit(std::string unit) {
  std::erase(unit, ' ');
  for (char& letter : unit) letter = char(std::toupper(static_cast<unsigned char>(letter)));
  if (unit.empty() || unit == "B") return 1;
  const size_t index = kUnitLetters.find(unit[0]);
  if (index == std::string_view::npos) return std::nullopt;
  if (unit.size() == 1 || unit.substr(1) == "IB") return std::pow(1024, index + 1);
  if (unit.substr(1) == "B") return std::pow(1000, index + 1);
  return std::nullopt;
}

void check_sizes(const Settings& worker) {
  const uint32_t block_bytes = worker.block_bytes;
  if (block_bytes != 0 && (!std::has_single_bit(block_bytes) || block_bytes < kMinBlockBytes ||
                           block_bytes > kMaxBlockBytes)) {
    throw UsageError(fmt::format("--block-size must be a power of two from {} to {}",
                                 format_size(kMinBlockBytes), format_size(kMaxBlockBytes)));
  }
  // Only the workers can learn the block size of a store that exists. They check again.
  const uint64_t least = uint64_t{kMinCacheBlocks} * std::max(block_bytes, kMinBlockBytes);
  for (const auto& [option, bytes] :
       {std::pair("--cache", worker.cache_bytes), std::pair("--disk", worker.disk_bytes)}) {
    if (bytes >= least) continue;
    throw UsageError(fmt::format("{} {} is too small: it must hold at least {} blocks", option,
                                 format_size(bytes), kMinCacheBlocks));
  }
}

}  // namespace

void check_range(const char* option, int value, int least, int most) {
  if (value >= least && value <= most) return;
  throw UsageError(fmt::format("{} must be from {} to {}, not {}", option, least, most, value));
}

void check_options(const JobOptions& options) {
  if (options.program.empty()) throw UsageError("no program was given for the workers to run");
  if (options.workers) check_range("--workers", *options.workers, 1, kMaxWorkers);
  if (options.machines) {
    check_range("--machines", *options.machines, 1, options.workers.value_or(kMaxWorkers));
  }
  check_range("--threads", options.worker.threads, 0, kMaxThreads);
  check_range("--max-restarts", options.max_restarts, 0, 1'000'000);
  check_sizes(options.worker);
  if (options.worker.failure_timeout < kMinFailureTimeout) {
    throw UsageError("--failure-timeout must be at least 0.1 seconds");
  }
  if (asks_to_resume(options.worker.start) && options.folder.empty() &&
      options.worker.checkpoint.folder.empty() && options.worker.checkpoint.from.empty()) {
    throw UsageError("--resume needs the --dir of the run to go on with");
  }
  if (options.rebuild_ledger && options.folder.empty()) {
    throw UsageError("--rebuild-ledger needs the --dir of the store");
  }
  if (options.worker.checkpoint.may_go_back && options.worker.checkpoint.folder.empty())
    throw UsageError("--may-go-back needs a folder of checkpoints, and not --checkpoint none");
  std::error_code absent;
  if (!std::filesystem::equivalent(options.folder, options.worker.checkpoint.folder, absent))
    check_has_no_checkpoints(options.folder);
}

bool asks_only_by_name(const Settings& given) {
  return !given.command.name.empty() && given.start == Start::plain &&
         given.ask_after_epoch == UINT64_MAX;
}

Settings settings_for_launch(const JobOptions& options, int workers_here) {
  Settings settings = options.worker;
  settings.command = describe_command(options);
  settings.spares_saved_run = settings.start != Start::over;
  if (asks_only_by_name(settings)) settings.start = Start::named;
  if (settings.secret.empty()) settings.secret = generate_secret();
  settings.workers_on_host = workers_here;
  const HostShare host{usable_cores(), usable_memory_bytes()};
  if (settings.threads == 0) settings.threads = host.threads(workers_here);
  if (options.fits_cache_to_host) {
    settings.cache_bytes =
        std::max(host.cache_bytes(workers_here, settings.threads, options.wanted_cache_bytes),
                 uint64_t{kMinCacheBlocks} * settings.block_bytes);
  }
  return settings;
}

uint64_t parse_size(std::string_view text) {
  const char* const end = text.data() + text.size();
  double number = -1;
  const auto [rest, error] = std::from_chars(text.data(), end, number);
  const double bytes = number * bytes_in_unit({rest, end}).value_or(NAN);
  if (error != std::errc() || !(bytes >= 0 && bytes < 0x1p62)) {
    throw UsageError(fmt::format("'{}' is not a size such as 128MiB or 4GB", text));
  }
  return uint64_t(bytes);
}

std::string format_size(uint64_t bytes) {
  if (bytes < 1024) return fmt::format("{}B", bytes);
  const size_t power = std::min<size_t>((std::bit_width(bytes) - 1) / 10, kUnitLetters.size());
  return fmt::format("{:.4g}{}iB", double(bytes) / std::pow(1024, power), kUnitLetters[power - 1]);
}

}  // namespace epocharray
