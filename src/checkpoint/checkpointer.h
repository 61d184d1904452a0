// Takes a job's checkpoints, in the background.
#pragma once

#include "checkpoint/format/series.h"
#include "checkpoint/member.h"
#include "checkpoint/salvage.h"
#include "cluster/ownership/layout.h"

namespace epocharray::checkpoint {

/// Lives for one generation. A try at a checkpoint takes these rounds:
///
/// 1. The workers say whether they want one. If so, the root holds back its next commit, and plans
///    a checkpoint of the last, which is confirmed.
/// 2. Each worker has frozen the extents that it is to write. The root lets commits go on.
/// 3. Each worker's file is durable. The root publishes the manifest.
/// 4. The workers have read back the files that it shares with earlier checkpoints. If all are
///    sound, the root prunes, and closes the head if the job ends here. If not, another checkpoint
///    follows at once, without the damaged ones.
///
/// An error of the folder fails only the checkpoint. An abort ends the try, but not the writing of
/// its files. The next try finishes the same checkpoint if what is missing has not changed since.
/// Otherwise it takes one of the last commit, with the files that still fit. After two aborts no
/// commit passes until it is published, so that all files fit from then on.
class Checkpointer {
 public:
  explicit Checkpointer(Member& member);

  /// Every member runs this from its first attempt on. For `succeeded_run`, see that function.
  Task<> run(const Layout& layout, uint64_t succeeded_run,
             std::function<Task<>()> wait_for_repairs);

  /// A sync calls these two around its commit.
  Task<> before_commit(const wire::Changes& changes);
  void after_confirmation();
  /// For the root, once all workers have come to the end of `run`.
  Task<> take_last(uint64_t run);

 private:
  Task<Part> write(const Part& plan);
  std::vector<ExtentId> own_share(const Part& plan, std::set<ExtentId>& missing) const;
  /// Sets `is_due` if another checkpoint is to follow at once, in place of the news of this one.
  Task<Part> check_shared_files(const Part& plan);
  Task<> noting_error(Task<> step, Part& part) const;
  Epoch epoch() const { return member_.state.store().committed().epoch; }

  // The root's steps.
  Task<> decide(Part& wishes);
  Task<> make_plan(Part& plan);
  bool go_on_with_unfinished(Part& plan, uint64_t sequence);
  /// False if the folder has the last commit already.
  bool plan_last_commit(Part& plan, const SeriesEnd& end, std::optional<Manifest> base);
  bool is_unchanged_since(uint64_t ancestor, ExtentId extent) const;
  /// The checkpoint whose files may be shared, with only those.
  Task<std::optional<Manifest>> prepare_folder(const SeriesEnd& end, KeptFiles& offered);
  void begin_manifest(Part& plan, uint64_t sequence);
  Task<> note_all_frozen(const Part& plan, Part& all);
  Task<> begin_draft(uint64_t sequence);
  Task<> conclude(Part& all);
  Task<> judge_check(const Part& plan, Part& all);
  Task<> prune_for(uint64_t run);
  /// A step that only makes room fails no checkpoint.
  Task<> tidy(Task<> step);
  /// The run that may prune what this job takes by itself, or 0.
  uint64_t own_run() const;
  void let_commits_go_on();

  Member& member_;
  Schedule& schedule_;
  SharedFolder* const folder_;
  const Layout* layout_ = nullptr;
  bool is_committing_ = false;
  Signal changed_;

  // Only at the root.
  uint64_t succeeded_run_ = 0;
  bool holds_commits_ = false;
  std::optional<uint64_t> ended_run_;  // Until its checkpoint has been tried.
  bool is_last_ = false;
  Signal has_ended_;
  bool holds_until_published_ = false;
  Manifest& manifest_ = schedule_.manifest;
  uint64_t attempt_ = 0;
  Draft draft_;
  std::string from_backups_;
  bool has_just_checked_ = false;  // The files that the next attempt can share.
};

}  // namespace epocharray::checkpoint
