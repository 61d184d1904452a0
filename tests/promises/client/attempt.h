// The load: what a worker does in one attempt at an epoch.
#pragma once

#include <atomic>
#include <optional>
#include <random>

#include "operations.h"

namespace promises {

struct Load {
  std::uint64_t array_mib = 256;
  std::uint32_t cell_bytes = 1000;
  int operations = 24;  ///< For each thread and epoch.
  int hit_ms = 1;
  int runs = 6;
  bool audits = true;
};

/// While it is set, each thread that comes to its next operation runs cache hits instead.
inline std::atomic<bool> keep_hitting = false;

/// The results of the phases that this process has passed, live or replayed.
struct Passed {
  std::uint64_t count = 0;
  std::uint32_t digest = 0;
};

/// Make one after each recovery or sync. Then run each item once, on any worker and thread.
class Attempt {
 public:
  Attempt(ea::Job& job, const ea::Accumulating& sync, const Record& record, const Load& load);

  /// Opens, creates, resizes or drops the arrays, and contributes to the reductions.
  void open(const Passed& passed, bool time_is_up);
  /// One for each thread of the job.
  std::uint64_t items() const { return static_cast<std::uint64_t>(job_.size()) * job_.threads(); }
  /// Thread-safe.
  void run(std::uint64_t item);
  /// Short items for a second for_each. One worker dawdles over them, so that the others steal.
  std::uint64_t chores() const { return kChoresPerItem * items(); }
  void do_chore(std::uint64_t chore) const;

  /// Whether the last epoch, which reads everything once more, has been committed.
  static bool finished(const ea::Job& job);

 private:
  using Random = std::mt19937_64;
  static constexpr std::uint64_t kChoresPerItem = 4;

  Cells open_array(char letter, const std::string& name, std::uint64_t size, std::uint32_t bytes);
  void change_passing_array();
  ea::Range share(const Cells& cells, std::uint64_t item) const;
  void audit(std::uint64_t item);
  void operate(Random& random, std::uint64_t& last_cell);
  void read_somehow(Random& random, const Cells& cells, std::uint64_t cell);
  void write_somehow(Random& random, const Cells& cells, std::uint64_t cell);

  ea::Job& job_;
  const ea::Reductions reductions_;
  const Record& record_;
  const Load& load_;
  const std::uint64_t epoch_ = job_.epoch();
  const std::uint64_t generation_ = job_.generation();
  const Stamp stamp_ = stamp_of(epoch_, generation_, job_.rank(), 0);
  Operations operations_{record_, reductions_, stamp_, load_.runs};

  bool first_ = false;
  bool last_ = false;
  bool after_recovery_ = false;
  Cells bulk_;                    // Larger than the caches.
  Cells contested_;               // Small cells of an odd size, for which the workers compete.
  Cells packed_;                  // Compressible, and used by all in step: see Crowd.
  std::optional<Cells> passing_;  // Created, shrunk, grown and dropped, again and again.
};

/// The digest of what the workers contributed in `open`.
std::uint32_t digest_of(const ea::Results& results);

}  // namespace promises
