// A worker that only commits, for tests of how launchers open a store.
//
//     commit_probe STOP_FILE
//
// Until STOP_FILE exists, it saves phase after phase, each with a token of its own. It prints the
// token of every phase, also of those that it skips. So a commit that was lost shows as two tokens.
// While STOP_FILE.hold exists, no phase ends.
#include <chrono>
#include <cstdio>
#include <epocharray/epocharray.hpp>
#include <filesystem>
#include <string>
#include <thread>

int main(int, char** argv) {
  setlinebuf(stdout);
  auto job = epocharray::Job::join();
  for (int count = 1, stops = 0; stops == 0; ++count) {
    bool has_run = false;
    const auto results = job.phase("count", [&](epocharray::Phase& phase) {
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
      while (std::filesystem::exists(std::string(argv[1]) + ".hold")) {
        std::puts("holding");
        std::this_thread::sleep_for(std::chrono::milliseconds(200));
      }
      phase.max("token", std::chrono::steady_clock::now().time_since_epoch().count());
      phase.max("stops", int(std::filesystem::exists(argv[1])));
      has_run = true;
    });
    std::printf("%s %d token %ld\n", has_run ? "won" : "skipped", count, results.integer("token"));
    stops = int(results.integer("stops"));
  }
}
