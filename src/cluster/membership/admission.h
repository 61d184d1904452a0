// How a worker gets into a generation.
#pragma once

#include "cluster/membership/joiner.h"
#include "cluster/membership/registrar.h"

namespace epocharray {

/// The worker's named run has finished in an earlier job.
struct NothingToDo : std::runtime_error {
  NothingToDo() : std::runtime_error("the run has finished already") {}
};

/// Hosts that started later have gone on with the job, while this process was silent and nothing
/// was saved. They may be a second try, and no digest covers all that a program reads. So this
/// worker's program must start again, and read what theirs did.
struct Outdated : Fenced {
  Outdated() : Fenced("later hosts have gone on with the job, so this worker starts again") {}
};

/// The worker's machine has left the job for good.
struct Drained : Fenced {
  Drained() : Fenced("this host has been drained") {}
};

/// It reads the ledger again and again, and does what the record calls for:
///
///   its job is displaced                       takes the store back, once the other can't use it
///   no job is running                          starts a view change
///   a view change is under way                 registers, and may finish it (Registrar)
///   the job runs without this worker           asks to join (Joiner)
///   another job runs                           fails, or starts a view change if that job is gone
///   it lists an older process of this worker   starts a view change
///   it lists this process                      is done
class Admission {
 public:
  /// Called with every record that is read. It commits or drops what the worker's disk has
  /// prepared, and throws if the disk does not belong with this ledger. It returns whether the disk
  /// has durably recorded the last commit. It must not use the record after a wait.
  using CheckDisk = std::function<Task<bool>(const wire::LedgerRecord&)>;

  /// Whether a checkpoint will take the place of the store's last commit, given whether the
  /// worker's disk has that commit. The store's last run then decides nothing.
  using IsOutdone = std::function<Task<bool>(bool has_commit)>;

  Admission(Context& context, LedgerClient& ledger, Network& network, CheckDisk check_disk,
            IsOutdone is_outdone);

  /// Random, and new for each process.
  uint64_t process() const { return process_; }
  /// The generation that this worker has registered for, and whose view change it waits to see
  /// finished.
  Generation registered_for() const { return registrar_.generation(); }
  /// The start time of the read that showed this worker admitted. Its first lease runs from then.
  Time confirmed_at() const { return confirmed_at_; }
  /// A peer has seen the view change finish, so read the ledger now.
  void hurry() {
    has_news_ = true;
    news_.notify_all();
  }

  /// Opens the job again, if this worker is started to replay its end and is the first to come.
  Task<> begin_replay();
  /// Returns true once the ledger's record lists this process in a generation that is new to it,
  /// and false if its job is over. Throws Fenced if another process has taken its place, and
  /// UsageError if another job is running, or the last run is not this worker's to resume. It may
  /// also throw Outdated or Drained.
  Task<bool> join();
  /// Why this worker can only wait for its job's other hosts. Empty if nothing holds it up.
  std::string obstacle() const { return registrar_.obstacle(); }
  /// Going by the record as last read.
  bool job_is_over() const;
  /// Whether the record tells how this worker's job ended, and not how some later one did.
  bool own_job_has_ended() const;

 private:
  Task<bool> heed_saved_run(bool has_commit);
  Task<bool> is_job_gone(Duration pause);
  Task<> wait_to_take_back(Duration pause);
  Duration longest_pause() const;

  Context& context_;
  LedgerClient& ledger_;
  CheckDisk check_disk_;
  IsOutdone is_outdone_;
  std::optional<uint64_t> outdone_epoch_;
  const uint64_t process_;
  Registrar registrar_;
  Joiner joiner_;
  uint64_t run_ = 0;  // Set once this worker's launch belongs to the job.
  // Set once it has waited for a job that its launch did not belong to yet.
  uint64_t awaited_run_ = 0;
  // The first in which this process could register, or its launch belonged to the job.
  uint64_t first_generation_ = 0;
  bool has_told_of_displacement_ = false;
  Time confirmed_at_{};
  bool has_news_ = false;
  Signal news_;
};

}  // namespace epocharray
