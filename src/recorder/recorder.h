// Keeps one worker's account of its time, and its news for the launcher.
#pragma once

#include <atomic>

#include "observe/status.h"
#include "recorder/checkout_meter.h"
#include "worker/worker.h"

namespace epocharray {

/// Nothing in a worker depends on what this does. Use it on the loop, except where noted.
class Recorder final : public Witness {
 public:
  explicit Recorder(Context& context);
  /// Before anything else. The worker's constructor needs this object, so it comes second.
  void watch(Worker& worker) { worker_ = &worker; }

  /// Any thread may call it. Waits for claims come under `writes`, and are told apart later.
  void add_wait(observe::Use use, Duration time) {
    waited_ns_[static_cast<size_t>(use)].fetch_add(time.count(), std::memory_order_relaxed);
  }

  CheckoutMeter& checkouts() { return checkouts_; }

  /// The program begins an attempt, or goes on after a recovery.
  void begin(std::string_view phase);
  /// The program's sync has returned, and begun `epoch`.
  void committed(Epoch epoch);
  void left() { has_left_ = true; }

  /// With what has happened since the last call.
  observe::Update take_update();
  /// Those of the Context, and the cache's and the disk's.
  std::map<std::string, uint64_t> counters() const;

  void sync_called() override;
  void drained() override;
  void all_drained() override { sync_stage_ = observe::Stage::preparing; }
  wire::Account own_account() override;
  void add(wire::Account& into, const wire::Account& other) override;
  void all_prepared(const wire::Account& all) override;
  void aborted(Generation ended, const std::string& cause) override;

 private:
  /// Running totals. An epoch's figures are the difference of two of these.
  struct Reading {
    Time at;
    std::array<uint64_t, observe::kUses> waited_ns{};
    observe::Traffic traffic;
  };
  Reading read() const;
  observe::Traffic traffic() const;
  void sample_checkouts();
  observe::Stage stage() const;
  void note_standing(const Term& term);
  bool speaks_for_host(const Term& term) const;

  Context& context_;
  Worker* worker_ = nullptr;
  std::array<std::atomic<uint64_t>, observe::kUses> waited_ns_{};
  CheckoutMeter checkouts_;  // Since the last commit.

  observe::WorkerState state_;
  observe::History news_;
  bool has_begun_ = false;
  bool has_left_ = false;
  Time phase_began_;
  Reading epoch_began_;
  Time sync_called_;
  Time drained_;
  observe::Stage sync_stage_ = observe::Stage::computing;
  /// What the sync under way will add to the news, if this worker speaks for its host.
  std::optional<wire::Account> all_;
  observe::History findings_;
  /// Since the last attempt began, and what they have cost since the last commit.
  std::optional<observe::Abort> abort_;
  Time aborted_at_;
  double lost_s_ = 0;
};

}  // namespace epocharray
