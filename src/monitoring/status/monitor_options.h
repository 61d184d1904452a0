// How a launcher shows its job, as chosen on the command line.
#pragma once

#include <string>

namespace epocharray::monitoring {

struct MonitorOptions {
  /// `automatic` is a bar on a terminal, and otherwise lines from the host of rank 0 alone.
  enum class Progress { automatic, lines, none };
  Progress progress = Progress::automatic;
  /// PORT, on loopback, or ADDRESS:PORT. Empty for none.
  std::string metrics;
  /// Where the HTML report goes when the job ends. Empty for nowhere.
  std::string report;
};

}  // namespace epocharray::monitoring
