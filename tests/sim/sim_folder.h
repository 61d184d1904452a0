// A folder that all machines share, on a server that may be slow, refuse calls, or lose power.
#pragma once

#include <map>

#include "io/shared_folder.h"
#include "sim/world.h"

namespace epocharray::sim {

class SimFolder {
 public:
  struct File {
    std::string bytes;
    std::shared_ptr<File> durable;  ///< As of its last sync.
  };

  /// A process's view. A call takes effect after a delay, even if the process has died meanwhile.
  std::unique_ptr<SharedFolder> attach(World& world, SimLoop& loop);
  /// A view whose calls neither wait nor fail.
  std::unique_ptr<SharedFolder> look();
  /// What a loss of power would leave.
  SimFolder durable_part() const;

  std::map<std::string, std::shared_ptr<File>> files;
  Duration latency = std::chrono::milliseconds(2);
  Duration read_delay{};     ///< What each read takes in addition.
  Duration delay_of_data{};  ///< The same for each read and each sync of a data file.
  int error_percent = 0;
  /// Called after each rename and each removal.
  std::function<void()> on_change = [] {};
};

}  // namespace epocharray::sim
