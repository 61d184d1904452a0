// Merges the calls that one host's workers make to the ledger, so that its load goes by hosts.
#pragma once

#include <map>

#include "io/ledger.h"
#include "io/task.h"

namespace epocharray {

/// Each call keeps the promises of the Ledger's call of the same name, and may be cancelled.
class LedgerPool {
 public:
  struct Options {
    std::string host;
    size_t workers = 1;
    Duration gap{};           ///< Reads begin at least this far apart.
    Duration longest_wait{};  ///< Of a registration for the others.
  };

  LedgerPool(Loop& loop, Ledger& ledger, Options options);

  /// Shares a read that begins after this call. Returns its error, if any.
  Task<std::string> refresh();
  /// The newest that a read has found.
  Ledger::Version version() const { return version_; }
  const std::string& record() const { return record_; }

  /// Whether a swap would be passed on now. If not, it loses, and needs no record.
  bool may_win(Ledger::Version expected) const { return !is_swapping_ && expected >= newest_; }
  Task<Ledger::Swap> swap(Ledger::Version expected, std::string record);

  /// The ledger gets one value for the whole host, which `registrations_in` takes apart.
  Task<std::string> post(std::string name, std::string value);

 private:
  using Waiters = std::vector<std::function<void(std::string)>>;

  Task<> read_for_ever();
  Task<> post_for_ever();
  Task<> pass_swap_on(Ledger::Version expected, std::string record,
                      std::function<void(Ledger::Swap)> done);

  Loop& loop_;
  Ledger& ledger_;
  const Options options_;
  Ledger::Version version_ = 0;
  Ledger::Version newest_ = 0;  // That a read has found, or a swap has made.
  std::string record_;
  Duration read_period_ = options_.gap;  // Longer if the last read was slow.
  bool is_swapping_ = false;
  std::map<std::string, std::string> registrations_;
  Waiters readers_, losers_, posters_;
  Signal has_reader_{loop_}, has_poster_{loop_};
  Scope scope_;
};

/// What a value of `Ledger::registrations` holds: one registration, or those of a pool. A damaged
/// value holds none.
std::vector<std::string> registrations_in(std::string_view value);

}  // namespace epocharray
