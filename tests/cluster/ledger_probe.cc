// A worker that uses only the ledger, for tests of the launchers that keep it.
//
//     ledger_probe STOP_FILE [RECORD_BYTES [PAUSE_MS]]
//
// Until STOP_FILE exists, it adds one to the count in the record whenever the ledger would allow
// a commit. It prints each count that it has won, and fails if it ever reads a lower one.
#include <fmt/format.h>

#include <filesystem>
#include <thread>

#include "launcher/link/launcher_link.h"
#include "unit/ledger/backends/ledger_harness.h"

int main(int argc, char** argv) {
  using namespace epocharray;
  const size_t record_bytes = argc > 2 ? std::stoul(argv[2]) : 100;
  const std::chrono::milliseconds pause(argc > 3 ? std::stoi(argv[3]) : 50);
  setlinebuf(stdout);
  BlockingLedger ledger(*settings_from_launcher());
  for (uint64_t seen = 0; !std::filesystem::exists(argv[1]); std::this_thread::sleep_for(pause)) {
    const Ledger::Reading reading = ledger.read();
    if (!reading.error.empty()) continue;
    const uint64_t count = strtoull(reading.record.c_str(), nullptr, 10);
    if (count < seen) {
      report_failure(fmt::format("the count went back from {} to {}", seen, count));
      return 1;
    }
    seen = count;
    if (!ledger.allows_commits()) continue;
    if (ledger.swap(reading.version, fmt::format("{:<{}}", count + 1, record_bytes)).won) {
      const std::chrono::duration<double> now = std::chrono::steady_clock::now().time_since_epoch();
      fmt::print("won {} at {:.3f}\n", ++seen, now.count());
    }
  }
  report_left();
}
