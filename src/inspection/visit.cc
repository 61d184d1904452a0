#include "inspection/visit.h"

#include <fmt/format.h>

#include <cstdlib>

#include "epocharray/errors.hpp"
#include "launcher/link/launcher_link.h"

namespace epocharray {

void require_a_commit(uint64_t epoch, const std::string& folder) {
  if (epoch > 0) return;
  throw UsageError(fmt::format(
      "there is no store in {}: nothing has ever been saved there. If you expected one, check "
      "--dir, and that the disks are mounted and were not wiped",
      folder));
}

Job join_as_visitor(Settings worker) {
  worker.leaves_two_copies = false;
  for (const std::string& variable : worker_environment(worker)) {
    const size_t equals = variable.find('=');
    setenv(variable.substr(0, equals).c_str(), variable.substr(equals + 1).c_str(), 1);
  }
  return Job::join();
}

void visit_store(Settings worker, const std::function<void(Job&)>& look) {
  worker.start = Start::visit;
  worker.scrub_bytes_per_s = 0;  // `verify` is to report the damage that it finds.
  Job job = join_as_visitor(worker);
  require_a_commit(job.epoch(), worker.data_folder);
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
