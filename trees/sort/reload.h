// One copy of a load's runs and of their first tree, with the input as the recipe of both.
//
// A lost machine has held a part of most runs, so the whole input is read again, and only what was
// lost is written. The runs are dropped after the sort, as always. To remake buckets of the tree,
// an epoch of its own first brings their pieces back into an ordinary array. journal/one-copy.md
// has the reasons and the figures.
#pragma once

#include "dataflow/shuffle/run_rewriter.h"
#include "trees/sort/loaded_runs.h"
#include "trees/tree.h"

namespace epocharray::trees {

/// Whether this job, as it is now, should do so for an input that can be read again.
bool may_rely_on_input(const Job& job);

/// Collective. The share of their size that the source's points take on a disk, from a sample.
double sample_disk_share(Job& job, const std::string& name, std::uint64_t count,
                         const PointSource& source, const PointOrigin& origin);

/// Must be held by a shared_ptr.
class Reload : public std::enable_shared_from_this<Reload> {
 public:
  /// Every worker has a digest of each run's rows, and so has the record of the saved phases.
  static constexpr std::uint64_t kMostRuns = 1 << 15;

  Reload(LoadedRuns loaded, PointSource source, const PointOrigin& origin);

  /// Collective. Makes the runs' records a derived array, and calls `write` to fill it. That pass
  /// must report the `checksum` of each run's points, in the order of their rows.
  void derive_runs(Job& job, const std::function<PassResults()>& write);
  static void report_digest(Phase& phase, std::uint64_t run, std::uint32_t digest);

  /// Collective. As `derive_points`, but the records of `runs` may be dropped after `build`.
  std::shared_ptr<const DerivedPoints> derive_tree(Job& job, const Tree& tree, const Runs& runs,
                                                   const std::function<void()>& build) const;

 private:
  void read_again(std::uint64_t run, RunRewriter rewriter) const;

  const LoadedRuns loaded_;
  const PointSource source_;
  const std::string input_name_;
  const std::function<void()> check_unchanged_;
  std::vector<std::uint32_t> digests_;  // By run. Until the load ends, the store's checksums serve.
};

}  // namespace epocharray::trees
