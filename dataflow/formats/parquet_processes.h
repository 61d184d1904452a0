// Runs `epocharray-parquet` (dataflow/parquet), once for each thread that is asking.
#pragma once

#include <list>
#include <mutex>

#include "dataflow/parquet/message.h"

namespace epocharray::dataflow {

/// Thread-safe. The processes end with this object.
class ParquetProcesses {
 public:
  ParquetProcesses();
  ~ParquetProcesses();

  /// Throws UsageError, which names `origin`, also if the program is not installed. A request with
  /// a `position` goes to the process whose last one is nearest before it.
  parquet_link::Message ask(const std::string& origin, parquet_link::Message request,
                            std::uint64_t position = 0) const;

 private:
  struct Process;
  std::unique_ptr<Process> take_idle(std::uint64_t position) const;

  mutable std::mutex mutex_;
  mutable std::list<std::unique_ptr<Process>> idle_;
};

}  // namespace epocharray::dataflow
