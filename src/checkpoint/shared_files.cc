#include "checkpoint/shared_files.h"

#include <fmt/format.h>

#include "base/run_list.h"
#include "checkpoint/format/data_file.h"
#include "checkpoint/format/names.h"

namespace epocharray::checkpoint {
namespace {

/// By the files' places in the plan. Each worker takes one stretch, and so opens few files.
std::map<int, std::vector<ExtentId>> share_of(const Part& plan, uint64_t rank, uint64_t workers) {
  uint64_t total = 0;
  for (const DataFile& file : plan.files_to_check()) {
    for_each_in(file.extents(), [&](uint64_t, uint32_t) { ++total; });
  }
  std::map<int, std::vector<ExtentId>> share;
  uint64_t dealt = 0;
  for (int place = 0; place < plan.files_to_check_size(); ++place) {
    for_each_in(plan.files_to_check(place).extents(), [&](uint64_t extent, uint32_t) {
      if (dealt++ * workers / total == rank) share[place].push_back(ExtentId{extent});
    });
  }
  return share;
}

Task<> check_file(Member& member, const DataFile& file, const std::vector<ExtentId>& extents) {
  const DataFileReader reader = co_await DataFileReader::open(
      *member.schedule.seams().folder, file, member.state.store().block_bytes(), Caching::bypassed);
  for (const ExtentId extent : extents) co_await reader.verify(extent);
}

}  // namespace

Task<Manifest> with_whole_files(const Schedule& schedule, const Manifest& manifest) {
  Manifest whole = manifest;
  whole.clear_files();
  for (const DataFile& file : manifest.files()) {
    const std::string name = data_file_name(file.name());
    if (schedule.damaged_files.contains(name)) continue;
    const std::unique_ptr<SharedFile> opened = co_await schedule.seams().folder->open(name);
    if (opened && opened->bytes() == file.bytes()) *whole.add_files() = file;
  }
  co_return whole;
}

Task<> check_own_share(Member& member, const Part& plan, Part& found) {
  const Roster& roster = member.peers.roster();
  const auto share = share_of(plan, roster.rank_of(member.peers.self()), roster.size());
  for (const auto& [place, extents] : share) {
    const DataFile& file = plan.files_to_check(place);
    try {
      co_await check_file(member, file, extents);
    } catch (const DataUnavailable& error) {
      const char* const remedy = plan.is_due() ? ". A new checkpoint writes its data again" : "";
      member.context.log(LogLevel::warning, fmt::format("{}{}", error.what(), remedy));
      found.add_damaged_files(data_file_name(file.name()));
    }
  }
}

}  // namespace epocharray::checkpoint
