// The embedded ledger's files. No operation takes a lock, so a paused process holds up nobody.
//
//     record/head-7-93f0     empty; its name says which record is in force
//     record/record-7-93f0   version 7, with a checksum; the suffix is its writer's random number
//     notices/NAME           one registration, with a checksum
//
// A swap makes its record durable, and then renames the head that it read. If several swaps race,
// only one finds that head still there. No head's name ever recurs, so a writer can't win after a
// long pause.
#pragma once

#include <filesystem>
#include <mutex>
#include <optional>

#include "io/ledger.h"
#include "platform/loop/real_loop.h"

namespace epocharray {

/// Every call blocks, and throws if the disk fails or a record is damaged. Safe for many threads
/// and processes at once.
class LedgerFolder {
 public:
  explicit LedgerFolder(const std::filesystem::path& folder);

  Ledger::Reading read(Ledger::Version known);
  /// `nonce` must be random.
  Ledger::Swap swap(Ledger::Version expected, std::string_view record, uint64_t nonce);
  /// The two halves of a swap. The first alone changes nothing.
  void write_record(Ledger::Version expected, std::string_view record, uint64_t nonce) const;
  Ledger::Swap move_head(Ledger::Version expected, uint64_t nonce);
  /// Removes the records that earlier swaps, won or lost, have left behind.
  void tidy();
  /// Removes the ledger's own files, and no others. Nobody may be using it.
  void erase() const;

  void post(std::string_view name, std::string_view value);
  std::vector<std::string> registrations() const;

 private:
  struct Name {
    Ledger::Version version = 0;
    uint64_t nonce = 0;
    bool operator==(const Name&) const = default;
  };
  static std::optional<Name> parse(const std::filesystem::path& file, std::string_view kind);
  std::filesystem::path path_of(std::string_view kind, Name name) const;

  void create() const;
  /// A head that was in force at some moment during the call, and is durable.
  Name find_head();
  std::optional<Name> last_head() const;
  void remember(Name head);

  const std::filesystem::path records_;
  const std::filesystem::path registrations_;
  mutable std::mutex mutex_;
  std::optional<Name> last_head_;
};

/// The ledger of a job on one host: a LedgerFolder, called from threads of its own. As
/// `open_ledger`.
std::unique_ptr<Ledger> open_embedded_ledger(RealLoop& loop, const std::filesystem::path& folder);

}  // namespace epocharray
