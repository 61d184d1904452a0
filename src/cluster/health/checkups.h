#pragma once

#include <span>

#include "cluster/health/ward.h"
#include "rpc/rounds.h"

namespace epocharray::health {

/// One member's part in finding slow machines, for one generation. In each period it measures its
/// vitals and the delays of its calls, and sends them up the sync tree. The weights and the judge's
/// verdict come down. These rounds are apart from the syncs, so they go on when nothing commits.
class Checkups {
 public:
  /// What only the generation knows.
  struct Questions {
    std::function<bool()> is_syncing;
    std::function<bool()> lacks_copies;
    /// Unequal disks are rationed by their room, and are meant to fill unequally.
    std::function<bool()> are_disks_equal;
  };

  Checkups(Context& context, Peers& peers, Store& store, Ward& ward, Questions questions)
      : context_(context),
        peers_(peers),
        store_(store),
        ward_(ward),
        questions_(std::move(questions)) {}

  /// Every member must run it. It throws EpochAborted once it has started a view change.
  Task<> run();
  void receive(Incoming call) { rounds_.receive(std::move(call)); }

 private:
  int own_machine() const { return peers_.roster().member(peers_.self()).machine; }
  Task<Part> measure();
  Task<> sample(Vitals& vitals);
  Task<> time_links(Exam exam, Vitals& vitals);
  void add_disk(Vitals& vitals, float seconds);
  Part with_waits(Vitals vitals, float seconds);
  uint64_t network_bytes() const;

  Task<> decide(Part& all);
  void tell_of_long_wait(std::span<const Vitals> vitals);
  void follow(Verdict verdict, WeightList weights);
  void tell_of(const wire::Sickness& sickness);
  bool speaks_against(const std::string& machine) const;
  Task<> take_out(Chart chart, bool may_abort);

  Context& context_;
  Peers& peers_;
  Store& store_;
  Ward& ward_;
  Questions questions_;
  Rounds rounds_{context_, peers_};
  std::vector<Duration> machine_waits_;  // A bookmark in those of `peers_`.
  DiskWork disk_;
  std::optional<Scales> scales_;  // On the root.
  uint64_t periods_ = 0;
  Epoch epoch_{};
  uint32_t unsaved_periods_ = 0;
  // On the root: for how many of those some worker has only waited in a sync.
  uint32_t waiting_periods_ = 0;
};

}  // namespace epocharray::health
