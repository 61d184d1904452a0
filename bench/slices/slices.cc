// The baseline for slices.py: each worker writes 256 MiB, and then reads its neighbour's.
//
//     ninja -C build slices
//     epocharray run --workers 2 --cache 1GiB --dir DIR -- build/bench/slices/slices
#include <chrono>
#include <cstdio>
#include <epocharray/epocharray.hpp>
#include <numeric>

int main() {
  constexpr std::uint64_t kCount = 32 << 20;
  auto job = epocharray::Job::join();
  const auto x = job.array<double>("x", kCount * job.size());
  std::vector<double> values(kCount);
  std::iota(values.begin(), values.end(), 0.0);

  const auto report = [&](const char* name, auto work) {
    const auto start = std::chrono::steady_clock::now();
    work();
    const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - start;
    if (job.rank() == 0) std::printf("%s %.0f MB/s\n", name, kCount * 8e-6 / taken.count());
    job.sync();
  };
  const std::uint64_t theirs = (job.rank() + 1) % job.size() * kCount;
  const auto read_into_new_memory = [&] {
    x.get(theirs, {std::make_unique_for_overwrite<double[]>(kCount).get(), kCount});
  };
  job.sync();
  report("write", [&] {
    x.put(job.rank() * kCount, values);
    job.sync();
  });
  report("remote_read", read_into_new_memory);
  report("cached_read", read_into_new_memory);
  report("cached_read_direct", [&] { x.get(theirs, values); });
  x.drop();
  job.sync();
}
