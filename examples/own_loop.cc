// Diffusion along a ring, by a program that keeps its own loop around sync and recover.
//
//     epocharray run --workers 4 --machines 2 --dir /tmp/ring -- build/bin/example-own-loop
//
// Each worker updates its part of the array in place. That is safe, because its reads of another
// worker's cells still see the last sync, whatever that worker has written since.
#include <cstdio>
#include <epocharray/epocharray.hpp>
#include <numeric>

namespace ea = epocharray;

namespace {

constexpr std::uint64_t kCells = 100'000;
constexpr int kSteps = 20;

void diffuse(ea::Job& job, const ea::Array<double>& heat, int step) {
  const std::uint64_t begin = kCells * job.rank() / job.size();
  const std::uint64_t end = kCells * (job.rank() + 1) / job.size();
  std::vector<double> old(end - begin + 2);
  old.front() = heat.get((begin + kCells - 1) % kCells);
  old.back() = heat.get(end % kCells);
  heat.get(begin, std::span(old).subspan(1, end - begin));

  std::vector<double> fresh(end - begin);
  for (std::size_t cell = 0; cell < fresh.size(); ++cell) {
    const double source = begin + cell == 0 ? 1 : 0;
    fresh[cell] = (old[cell] + 2 * old[cell + 1] + old[cell + 2]) / 4 + source;
  }
  heat.put(begin, fresh);
  job.set_attribute("steps", std::to_string(step + 1));
}

double total_of(const ea::Array<double>& heat) {
  std::vector<double> cells(kCells);
  heat.get(0, std::span(cells));
  return std::accumulate(cells.begin(), cells.end(), 0.0);
}

}  // namespace

int main() {
  auto job = ea::Job::join();
  auto heat = job.array<double>("heat", kCells);
  for (;;) {
    try {
      // The count of steps is saved with the array, so it is right after any recovery or restart.
      job.recover();
      const int step = std::stoi(job.attribute("steps").value_or("0"));
      if (step >= kSteps) {
        // From the array, so that a worker which takes the place of rank 0 can print it too.
        if (job.rank() == 0) std::printf("the total heat is %g\n", total_of(heat));
        break;
      }
      diffuse(job, heat, step);
      job.sync();
    } catch (const ea::EpochAborted& error) {
      std::printf("trying again: %s\n", error.what());
    } catch (const ea::Fenced& error) {
      std::printf("rejoining: %s\n", error.what());
      job.recover();  // Outside the `try`, so that the program ends if it can't rejoin.
    }
  }
}
