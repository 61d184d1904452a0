// An output file, which has a temporary name until it is complete and durable.
//
// The ledger keeps a paused worker from changing the store, but nothing keeps it from changing a
// file. When the worker wakes, it makes the system call that it was about to make, however long ago
// the others went on without it. So each attempt to create the file takes a name that was never
// used, and only the file of the attempt that commits is filled. Any late system call is then
// harmless:
// - a creation makes a file that nobody reads;
// - a write repeats bytes that the others wrote there, as both come from the same commit.
//   It would still undo a later edit, so if such a writer is left, a copy gets the name instead;
// - a rename or a removal was decided by a commit, and either does that or finds the name gone.
#pragma once

#include "dataflow/passes/pass.h"
#include "dataflow/tables/table.h"

namespace epocharray::dataflow {

/// How much a caller needs a file. A resumed run has to go through the phases that it has saved,
/// even if their file is gone or is no longer wanted. So a file can be *given up*: its remaining
/// phases then write nothing, and it is removed instead of named.
enum class Need {
  required,     ///< It is an error if the file is gone.
  replaceable,  ///< The caller can write it again. It is given up if it went during a stop.
  unwanted,     ///< It is given up, unless it has its name already.
};

class PartialFile {
 public:
  /// Makes the file at that path, and returns the place of each column.
  using Create = std::function<std::vector<Placement>(const std::string& path)>;

  /// Collective. Creates NAME.partial-TAG, and removes those that earlier attempts and jobs left.
  PartialFile(Job& job, std::string name, const Create& create, Need need = Need::required);

  /// It follows from the saved phases, so all workers agree on it.
  bool is_given_up() const { return is_given_up_; }
  const std::string& path() const { return path_; }
  const std::vector<Placement>& places() const { return places_; }
  /// The same file, without the places of its first `count` columns.
  PartialFile without_columns(std::size_t count) const {
    PartialFile rest = *this;
    rest.places_.erase(rest.places_.begin(), rest.places_.begin() + count);
    return rest;
  }

  /// Call it if the saved phases began the file for other columns, as an older version's may have.
  /// Its remaining phases then give it up. Throws UsageError if it is required.
  void note_other_columns() const;

  /// Collective. A pass whose items write to the file. Each must close what it opens, and check
  /// that. The rows of every saved item are then durable.
  PassResults fill(const std::string& pass, const Schedule& schedule,
                   const std::function<void(Phase&, std::uint64_t item)>& write) const;
  /// Collective. Gives the filled file its name, and the permissions of any file that it replaces.
  /// Throws UsageError in a job that resumes after this, if a required file has been removed since,
  /// or if another run's output has its name. If it `is_left_alone` by its run, any other file
  /// counts.
  void publish(bool is_left_alone = false) const;
  /// Once it is published: its size and time, which a move or a faithful copy keeps.
  const std::string& stamp() const { return stamp_; }
  /// Collective.
  void remove() const;

 private:
  /// This worker's own view, for use inside a phase.
  bool should_give_up() const;
  bool take_the_name() const;
  void change_to_a_copy(std::uint64_t bytes) const;

  Job& job_;
  std::string name_;
  Need need_;
  std::uint64_t tag_ = 0;
  mutable std::string path_;
  mutable std::string spare_path_;  // Of a file that was copied, or of a copy that failed.
  std::vector<Placement> places_;
  bool has_seen_creation_ = false;  // Otherwise this worker has replayed it.
  mutable std::string stamp_;
  mutable bool is_given_up_ = false;
  mutable bool has_other_columns_ = false;
};

/// For an output that the saved phases began for other columns, and that can't be given up.
[[noreturn]] void refuse_other_columns(const std::string& name);

/// For an output whose writing was replayed. Throws UsageError, which ends in `remedy`, if it has
/// been removed before this job began, or has not that `stamp`, or, if that is empty, is marked as
/// another run's. Within a job, a finished output may be moved away.
void check_still_exists(const Job& job, const std::string& name, const std::string& stamp,
                        const std::string& remedy);

}  // namespace epocharray::dataflow
