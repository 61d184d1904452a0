// How a launcher tells the launchers of its own job from those of another. One user's jobs share
// the secret and the port, so it proves nothing that a listed host answers.
#pragma once

#include <cstdint>
#include <string>

namespace epocharray {

/// Digests of a folder's former --dir, and of what has changed in that path, such as "store" to
/// "trial". The second is 0 if nothing has.
struct PathChange {
  uint32_t from = 0;
  uint32_t change = 0;
};

struct JobIdentity {
  /// Digests of the run's name or else the program's words, and of the set of hosts in --hosts.
  uint64_t command = 0;
  uint64_t hosts = 0;
  /// This host's --dir, as an absolute path.
  std::string folder;
  PathChange path_change;  ///< At the launcher's start, as in launcher/hosts/folder_home.h.
  /// The start and the end of that path which the --dir of each other host of the job has too, as
  /// far as they have answered. Usually all of it. Empty if they have nothing in common.
  std::string common_start;
  std::string common_ending;
  bool has_compared_folders = false;

  /// Shortens the common parts to fit another host of the job, if that has the same command.
  void learn_from(const JobIdentity& other);
};

/// Whether that --dir has the common parts of the job's.
bool could_be_a_folder_of(const JobIdentity& job, const std::string& folder);

/// Whether the two differ in at least two of their program, their hosts and their folder. One alone
/// may differ within a job: a host is added with a longer list, or mounts its disk elsewhere.
/// Another program alone is a job on the same store, whose workers compare their commands before
/// they join.
bool are_different_jobs(const JobIdentity& one, const JobIdentity& other);

}  // namespace epocharray
