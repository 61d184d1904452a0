#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "base/files.h"
#include "base/hash.h"
#include "bench/measure/stopwatch.h"
#include "bench/par/par.h"
#include "platform/disk/contiguous_area.h"

namespace epocharray::bench {
namespace {

constexpr size_t kWriteBytes = 1 << 20;
constexpr size_t kReadBytes = 64 << 10;
constexpr int kThreads = 32;
constexpr int kRounds = 3;

class Probe {
 public:
  Probe(const std::filesystem::path& folder, uint64_t bytes)
      : folder_(folder),
        bytes_(std::max<uint64_t>(1, bytes / kWriteBytes) * kWriteBytes),
        file_(open(folder.c_str(), O_TMPFILE | O_RDWR | O_DIRECT | O_CLOEXEC, 0600)) {
    if (!file_) throw_errno("make a file for direct I/O in", folder);
  }

  double write_mb_per_s() const {
    const double writing = transfer_all(kWriteBytes, [&](std::byte* data, uint64_t number) {
      return pwrite(file_.get(), data, kWriteBytes, static_cast<off_t>(number * kWriteBytes));
    });
    const double syncing = seconds_in_threads(1, [&](int) {
      if (fdatasync(file_.get()) != 0) throw_errno("sync a file in", folder_);
    });
    return static_cast<double>(bytes_) / 1e6 / (writing + syncing);
  }

  double read_mb_per_s() const {
    const double seconds = transfer_all(kReadBytes, [&](std::byte* data, uint64_t number) {
      const uint64_t place = scramble(number) % (bytes_ / kReadBytes);
      return pread(file_.get(), data, kReadBytes, static_cast<off_t>(place * kReadBytes));
    });
    return static_cast<double>(bytes_) / 1e6 / seconds;
  }

 private:
  template <class Transfer>
  double transfer_all(size_t unit_bytes, const Transfer& transfer) const {
    std::atomic<uint64_t> taken = 0;
    return seconds_in_threads(kThreads, [&](int thread) {
      // Virtual disks are faster from huge pages. The store uses them, so its yardstick must.
      ContiguousArea area;
      const std::span<std::byte> buffer = area.take(unit_bytes);
      std::ranges::generate(buffer, [count = uint64_t{kWriteBytes} * thread]() mutable {
        return static_cast<std::byte>(scramble(++count));
      });
      for (uint64_t number = 0; (number = taken++) < bytes_ / unit_bytes;) {
        if (transfer(buffer.data(), number) != static_cast<ssize_t>(unit_bytes)) {
          throw_errno("use a file in", folder_);
        }
      }
    });
  }

  const std::filesystem::path folder_;
  const uint64_t bytes_;
  const Descriptor file_;
};

double median_of_rounds(const auto& measure) {
  std::array<double, kRounds> rates{};
  std::ranges::generate(rates, measure);
  std::ranges::sort(rates);
  return rates[kRounds / 2];
}

}  // namespace

DiskLimit measure_disk(const std::filesystem::path& folder, uint64_t bytes) {
  const Probe probe(folder, bytes);
  probe.write_mb_per_s();  // Allocating is slower than the disk's limit.
  return {median_of_rounds([&] { return probe.write_mb_per_s(); }),
          median_of_rounds([&] { return probe.read_mb_per_s(); })};
}

double probe_disk(const std::filesystem::path& folder, uint64_t bytes) {
  return Probe(folder, bytes).write_mb_per_s();
}

}  // namespace epocharray::bench
