#include "dataflow/formats/file_checksum.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <iterator>
#include <sstream>

#include "base/check.h"
#include "base/outputs.h"
#include "base/reduce.h"
#include "dataflow/tables/file.h"

namespace epocharray::dataflow {
namespace {

constexpr std::uint64_t kBytesPerRead = 1 << 20;

void add_range(FileChecksum& checksum, const File& file, Range range,
               std::vector<std::byte>& buffer) {
  for (std::uint64_t offset = range.begin; offset < range.end; offset += buffer.size()) {
    buffer.resize(std::min(kBytesPerRead, range.end - offset));
    file.read(offset, buffer);
    checksum.add(offset, buffer);
  }
}

}  // namespace

void FileChecksum::add(std::uint64_t offset, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const std::uint64_t count = std::min(bytes.size(), kStripeBytes - offset % kStripeBytes);
    std::int64_t& lane = sums_[offset / kStripeBytes % kLanes];
    lane = reduced<std::int64_t>(Reduce::sum, lane, weighted_sum(offset, bytes.first(count)));
    bytes = bytes.subspan(count);
    offset += count;
  }
}

void FileChecksum::add(std::span<const std::int64_t> sums) {
  EA_CHECK(sums.size() <= kLanes);
  for (std::size_t lane = 0; lane < sums.size(); ++lane)
    sums_[lane] = reduced(Reduce::sum, sums_[lane], sums[lane]);
}

void FileChecksum::add_file_except(const std::string& path, std::vector<Range> ranges) {
  const File file(path, O_RDONLY);
  ranges.push_back({file.size(), file.size()});
  std::ranges::sort(ranges, {}, &Range::begin);
  std::vector<std::byte> buffer;
  for (std::uint64_t done = 0; const Range range : ranges) {
    add_range(*this, file, {done, range.begin}, buffer);
    done = std::max(done, range.end);
  }
}

std::string FileContents::encode() const {
  return fmt::format("{} {}", bytes, fmt::join(sums, " "));
}

FileContents FileContents::decode(const std::string& text) {
  FileContents contents;
  std::istringstream numbers(text);
  numbers >> contents.bytes;
  contents.sums.assign(std::istream_iterator<std::int64_t>(numbers), {});
  if (!numbers.eof()) contents.sums.clear();
  return contents;
}

std::uint64_t FileContents::checksum() const {
  std::uint64_t all = 0;
  for (const std::int64_t sum : sums) all += static_cast<std::uint64_t>(sum);
  return all;
}

bool FileContents::matches(const std::string& path, std::span<const std::uint64_t> lanes,
                           int threads) const {
  constexpr std::uint64_t kStripe = FileChecksum::kStripeBytes;
  const File file(path, O_RDONLY);
  if (file.size() != bytes || lacks_checksum()) return false;
  std::atomic<std::size_t> taken = 0;
  std::atomic<bool> is_same = true;
  const auto check_lanes = [&] {
    FileChecksum found;
    std::vector<std::byte> buffer;
    for (std::size_t index = taken++; index < lanes.size() && is_same; index = taken++) {
      const std::uint64_t lane = lanes[index];
      for (std::uint64_t at = lane * kStripe; at < bytes; at += FileChecksum::kLanes * kStripe) {
        file.forget_cached(at, kStripe);
        add_range(found, file, {at, std::min(at + kStripe, bytes)}, buffer);
      }
      if (found.sums()[lane] != sums.at(lane)) is_same = false;
    }
  };
  std::vector<std::future<void>> helpers;
  while (std::ssize(helpers) + 1 < std::min<std::int64_t>(threads, std::ssize(lanes)))
    helpers.push_back(std::async(std::launch::async, check_lanes));
  check_lanes();
  for (std::future<void>& helper : helpers) helper.get();
  return is_same;
}

}  // namespace epocharray::dataflow
