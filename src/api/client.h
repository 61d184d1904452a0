// What stands behind a Job: where the program is, and what it is allowed to do there.
#pragma once

#include "api/contribution.h"
#include "api/program_view.h"
#include "api/runtime.h"
#include "epocharray/job.hpp"

namespace epocharray::detail {

/// The calls that are collective in the public API come from one thread; any may make the rest.
class Client {
 public:
  /// Returns once the job runs.
  Client(Settings settings, std::function<bool()> interrupted);

  Runtime& runtime() { return runtime_; }
  ProgramView& view() { return view_; }
  const Worker::Standing& standing() const { return standing_; }
  uint32_t block_bytes() const { return block_bytes_; }
  Cache& cache() { return cache_; }

  /// For the hit path. If false, the slow path finds out why.
  bool allows_hits() const { return !between_phases_ && runtime_.gate().is_open(); }
  /// Before any other use of an array's contents.
  void begin_access();
  Contribution& contribution();

  /// Makes the edit now, or as a small phase of its own.
  void edit(const wire::Edit& edit);
  /// Between phases the program does not expect an abort, and has nothing to lose by one.
  void retry_between_phases(const std::function<void()>& action);
  Results phase(std::string_view name, const std::function<void(Phase&)>& body);
  Results sync();
  void recover();
  void leave();
  /// Ends the job for everyone. `message` is used if no phase has failed.
  void fail_job(const std::string& message);

  /// See Job::make_interactive. The style then stays undecided.
  void make_interactive() { is_interactive_ = true; }
  bool has_left() const { return has_left_; }
  bool job_succeeded();

 private:
  /// A program shows how it deals with failures by its first call of `phase`, `sync` or `recover`.
  enum class Style { undecided, phases, own_loop };

  void choose(Style style, const char* call);
  void catch_up_if_replayed();
  void note_attempt(std::string_view phase);
  std::optional<wire::Outcome> replay(std::string_view name);
  wire::Outcome run_phase(std::string_view name, const std::function<wire::Outcome()>& attempt);
  /// Nothing if the attempt was aborted, and is worth another.
  std::optional<wire::Outcome> try_phase(std::string_view name,
                                         const std::function<wire::Outcome()>& attempt);
  /// Says where in the program the phase comes.
  void place(wire::Step& phase) const;
  void pass_phase();
  wire::Outcome commit(wire::Outcome contribution);
  bool abort_for_current_exception(std::string_view phase);
  void edit_now(const wire::Edit& edit);

  Runtime runtime_;
  Worker::Standing standing_;
  const uint32_t block_bytes_;
  Cache& cache_;
  ProgramView view_;
  Contribution contribution_;
  Style style_ = Style::undecided;
  uint64_t ordinal_ = 0;
  /// Phases that have thrown since the last saved one. They take no ordinal, so without this count
  /// a worker that missed a failure could take the program's next phase for the one that failed.
  uint32_t failed_phases_ = 0;
  bool in_phase_ = false;
  bool has_left_ = false;
  bool is_interactive_ = false;
  std::atomic<bool> between_phases_ = false;
  std::atomic<bool> accessed_outside_phase_ = false;
  std::optional<Cause> failure_;  // Why the latest phase failed, if it did.
};

}  // namespace epocharray::detail
