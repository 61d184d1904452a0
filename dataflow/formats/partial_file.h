// An output file, which has a temporary name until it is complete and durable.
//
// The ledger keeps a paused worker from changing the store, but nothing keeps it from changing a
// file. When the worker wakes, it makes the system call that it was about to make, however long ago
// the others went on without it. So each attempt to create the file takes a name that was never
// used, and only the file of the attempt that commits is filled. Any late system call is then
// harmless:
// - a creation makes a file that nobody reads;
// - a write repeats bytes that the others wrote there, as both come from the same commit;
// - a rename or a removal was decided by a commit, and either does that or finds the name gone.
#pragma once

#include "dataflow/tables/table.h"

namespace epocharray::dataflow {

class PartialFile {
 public:
  /// Makes the file at that path, and returns the place of each column.
  using Create = std::function<std::vector<Placement>(const std::string& path)>;

  /// Collective. Creates NAME.partial-TAG, and removes those that earlier attempts and jobs left.
  PartialFile(Job& job, std::string name, const Create& create);

  const std::string& path() const { return path_; }
  const std::vector<Placement>& places() const { return places_; }
  /// The same file, without the places of its first `count` columns.
  PartialFile without_columns(std::size_t count) const {
    PartialFile rest = *this;
    rest.places_.erase(rest.places_.begin(), rest.places_.begin() + count);
    return rest;
  }

  /// Collective. Gives the file its name. Its contents must be durable. Throws UsageError on a
  /// worker that replays this, if the file has been removed since.
  void publish() const;
  /// Collective.
  void remove() const;

 private:
  Job& job_;
  std::string name_;
  std::string path_;
  std::vector<Placement> places_;
};

/// For an output whose writing was replayed. Throws UsageError if it has been removed since.
void check_still_exists(const std::string& name);

}  // namespace epocharray::dataflow
