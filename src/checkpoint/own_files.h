// The data files that one worker writes for a checkpoint. They outlive generations, so an abort
// stops no writer, and the next try at the checkpoint may take their files (salvage.h).
#pragma once

#include <list>

#include "checkpoint/part_writer.h"
#include "checkpoint/rounds.pb.h"

namespace epocharray::checkpoint {

/// Call `clear` before the store is destroyed, or moves to a commit that it has missed.
class OwnFiles {
 public:
  explicit OwnFiles(Context& context) : context_(context), has_ended_(context.loop) {}

  /// Adds to `wishes` the files that are finished or under way, and drops all others.
  void offer(Part& wishes);
  /// Drops the files that `plan` does not take, and freezes `extents` for a new one, if any.
  void follow(const Part& plan, Store& store, std::vector<ExtentId> extents, uint32_t part);
  /// Writes the new file, and waits until all are durable. Adds their entries, or an error, to
  /// `mine`, and the extents that could not be read to `corrupt`.
  Task<> finish(SharedFolder& folder, Part& mine, std::set<ExtentId>& corrupt);
  void clear() { files_.clear(); }

 private:
  struct File {
    KeptFile offer;
    enum class State { frozen, writing, written } state = State::frozen;
    std::optional<PartWriter> writer;  ///< Until it is written.
    std::set<ExtentId> corrupt;
    std::string error;
    Scope writing;
  };

  Task<> write(File& file, SharedFolder& folder);

  Context& context_;
  Signal has_ended_;
  std::list<File> files_;
};

}  // namespace epocharray::checkpoint
