// The searches of tasks.h and searches.h on the threads of the caller's process, with no job and no
// file. They read their inputs, and word their errors, with the same code.
//
// Each input of such a task must be `held`. The task's `output` is not used.
#pragma once

#include "trees/resident/resident_tree.h"
#include "trees/tasks/searches.h"
#include "trees/tasks/tasks.h"

namespace epocharray::trees {

struct Process {
  Threads& threads;
  /// Returns room for the rows of the task's next table, aligned as for a double. The result comes
  /// last, and then its catalogue, if it has one. Called on the caller's thread.
  std::function<std::span<std::byte>(std::uint64_t rows, const Columns&, const TableHeader&)>
      make_table;
};

void run_knn(const Process& process, const KnnTask& task);
void run_match(const Process& process, const MatchTask& task);
void run_fof(const Process& process, const FofTask& task);
PairTotals run_pairs(const Process& process, const PairsTask& task);
/// Later tasks treat the result as they would a saved tree.
HeldInput run_tree(const Process& process, const TreeTask& task);

/// Like InputTrees.
class ResidentTrees {
 public:
  /// First tells the user how the inputs were understood.
  ResidentTrees(Threads& threads, const OpenedInputs& inputs, const TreeShape& shape);

  const ResidentTree& points() const { return *trees_.front(); }
  const ResidentTree& references() const { return *trees_.back(); }
  bool has_references() const { return trees_.size() > 1; }
  const std::shared_ptr<const ResidentTree>& shared_points() const { return trees_.front(); }

 private:
  std::vector<std::shared_ptr<const ResidentTree>> trees_;
};

}  // namespace epocharray::trees
