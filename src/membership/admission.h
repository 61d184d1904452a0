// How a worker gets into a generation: starting a job, registering, closing the list, or knocking.
#pragma once

#include <set>

#include "io/network.h"
#include "membership/ledger_client.h"

namespace epocharray {

class Admission {
 public:
  /// Called with every record that is read. It settles what the worker's disk has prepared, throws
  /// if the disk does not belong with this ledger, and says whether it is at the last commit.
  using CheckDisk = std::function<bool(const wire::LedgerRecord&)>;

  Admission(Context& context, LedgerClient& ledger, Network& network, CheckDisk check_disk);

  /// Random, and new for each process.
  uint64_t process() const { return process_; }
  /// The generation that this worker has registered for, and is waiting to see closed.
  Generation registered_for() const { return registered_for_; }
  /// When the read began that showed this worker admitted: its first lease runs from there.
  Time confirmed_at() const { return confirmed_at_; }
  /// A peer says that the list is closed: look now.
  void hurry() {
    has_news_ = true;
    news_.notify_all();
  }

  /// Returns true once the ledger's record lists this process in a generation that is new to it,
  /// and false if its job is over. Throws Fenced if another process has taken its place.
  Task<bool> join();
  /// Going by the record as last read.
  bool job_is_over() const;
  /// Whether the record tells how this worker's job ended, and not how some later one did.
  bool own_job_has_ended() const;

 private:
  /// What this worker has seen of one open list.
  struct Opening {
    uint64_t generation = 0;
    Time since{};
    Time next_look{};
    Time last_arrival{};
    size_t arrivals = 0;
  };

  Task<> raise_from_here(Cause cause);
  Task<> ask_to_join();
  Task<> try_all_links();
  Task<> try_links_as_latecomer();
  Task<bool> members_are_gone(Duration pause);
  Task<> register_for_list(bool has_commit);
  wire::Notice own_notice(bool has_commit) const;
  Duration time_to_first_look() const;
  Task<> try_closing();
  Duration wait_for_absent(std::span<const wire::Notice> notices) const;
  Duration window() const;
  size_t closing_order() const;
  Duration longest_pause() const;

  Context& context_;
  LedgerClient& ledger_;
  Network& network_;
  CheckDisk check_disk_;
  const uint64_t process_;
  uint64_t run_ = 0;          // Once its launch belongs to the job.
  uint64_t awaited_run_ = 0;  // Once it has waited for a job that had not adopted it yet.
  Generation registered_for_{};
  Time confirmed_at_{};
  Opening opening_;
  /// The last roll call seen, 0 for none, and for how long this worker has been seeing it.
  uint64_t roll_call_ = 0;
  Duration roll_call_age_{};
  uint64_t excluded_from_ = 0;
  Time back_off_until_{};
  std::set<std::string> unreached_;  // The addresses that have not answered.
  uint64_t tried_links_in_ = 0;      // A generation.
  Time next_try_of_links_{};
  bool has_news_ = false;
  Signal news_;
};

}  // namespace epocharray
