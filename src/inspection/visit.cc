#include "inspection/visit.h"

#include <cstdlib>

#include "epocharray/errors.hpp"
#include "launcher/link/launcher_link.h"

namespace epocharray {

void visit_store(Settings worker, const std::function<void(Job&)>& look) {
  // A new run would make the store forget the last one's saved phases.
  worker.resume = true;
  worker.scrub_bytes_per_s = 0;  // `verify` is to report the damage that it finds.
  for (const std::string& variable : worker_environment(worker)) {
    const size_t equals = variable.find('=');
    setenv(variable.substr(0, equals).c_str(), variable.substr(equals + 1).c_str(), 1);
  }
  Job job = Job::join();
  for (;;) {
    job.recover();
    try {
      return look(job);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::epoch_aborted && error.kind() != ErrorKind::fenced) throw;
    }
  }
}

}  // namespace epocharray
