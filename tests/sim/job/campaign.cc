#include "sim/job/campaign.h"

#include <fmt/format.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>

#include "sim/job/simulation.h"

namespace epocharray::sim {
namespace {

/// For a seed that spins without letting simulated time pass. Only CPU time counts.
#ifdef __SANITIZE_ADDRESS__
constexpr time_t kCpuSecondsPerSeed = 1200;
#else
constexpr time_t kCpuSecondsPerSeed = 120;
#endif

/// One child's part of the shared memory.
struct Desk {
  struct Count {
    char name[56];
    uint64_t value;
  };
  pid_t child;
  uint64_t seed;
  std::array<Count, 256> counts;
};

struct Board {
  std::atomic<uint64_t> started;
  std::atomic<uint64_t> passed;
  std::atomic<uint64_t> failed;
};

template <class T>
std::shared_ptr<T[]> shared_between_processes(size_t count) {
  const size_t bytes = count * sizeof(T);
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  EA_CHECK(memory != MAP_FAILED);
  return {new (memory) T[count](), [bytes](T* data) { munmap(data, bytes); }};
}

void record(Desk& desk, const std::string& name, uint64_t value) {
  const auto count = std::ranges::find_if(desk.counts, [&](const Desk::Count& candidate) {
    return candidate.name[0] == '\0' || name == candidate.name;
  });
  EA_CHECK(count != desk.counts.end() && name.size() < sizeof count->name);
  name.copy(count->name, name.size());
  accumulate(name, count->value, value);
}

void print_failure(Board& board, const Scenario& scenario, std::string_view failure) {
  ++board.failed;
  fmt::print("seed {}: {} [{}]\n", scenario.seed, failure, scenario.describe());
  std::fflush(stdout);
}

void work(const Campaign& campaign, Board& board, Desk& desk) {
  // Otherwise the heap shrinks after each seed, and the next one pays for the page faults.
  mallopt(M_TRIM_THRESHOLD, 256 << 20);
  for (uint64_t index = board.started++;
       index < campaign.seeds && board.failed < campaign.max_failures; index = board.started++) {
    desk.seed = campaign.first_seed + index;
    const itimerval limit{{}, {kCpuSecondsPerSeed, 0}};
    setitimer(ITIMER_VIRTUAL, &limit, nullptr);
    const Scenario scenario = campaign.scenario_of(desk.seed);
    const Report report = simulate(scenario);
    for (const auto& [name, value] : report.counts) record(desk, name, value);
    if (report.failed()) {
      print_failure(board, scenario, report.failure);
    } else {
      ++board.passed;
    }
  }
}

void start_child(const Campaign& campaign, Board& board, Desk& desk) {
  std::fflush(stdout);
  const pid_t child = fork();
  EA_CHECK(child >= 0);
  if (child == 0) {
    work(campaign, board, desk);
    std::exit(0);  // Not _exit: the leak checker runs at exit.
  }
  desk.child = child;
}

}  // namespace

Scenario Campaign::scenario_of(uint64_t seed) const {
  Scenario scenario = Scenario::of_seed(seed);
  if (takes_checkpoints) {
    scenario.checkpoint = {.folder = "shared",
                           .interval = std::chrono::milliseconds(5 << scramble(seed) % 10)};
  }
  return scenario;
}

Totals run_campaign(const Campaign& campaign) {
  const auto boards = shared_between_processes<Board>(1);
  const auto desk_memory = shared_between_processes<Desk>(campaign.processes);
  Board& board = boards[0];
  const std::span desks(desk_memory.get(), campaign.processes);
  for (Desk& desk : desks) start_child(campaign, board, desk);

  int status = 0;
  for (pid_t child = wait(&status); child > 0; child = wait(&status)) {
    if (status == 0) continue;
    Desk& desk = *std::ranges::find(desks, child, &Desk::child);
    print_failure(board, campaign.scenario_of(desk.seed),
                  WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "a sanitizer objected");
    if (board.failed < campaign.max_failures) start_child(campaign, board, desk);
  }

  Totals totals{board.passed, board.failed};
  for (const Desk& desk : desks) {
    for (const Desk::Count& count : desk.counts) {
      if (count.name[0] != '\0') accumulate(count.name, totals.counts[count.name], count.value);
    }
  }
  return totals;
}

}  // namespace epocharray::sim
