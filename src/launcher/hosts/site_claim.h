// Keeps two copies of a store from sharing one ledger in a site's etcd.
//
// ledger.json names the keys, and is copied with the store. Most copies give themselves away by
// that file (`LedgerEnv::Found::is_copy`). One that an older version made does not, nor does every
// snapshot of a file system. So the site's etcd has, beside the ledger, the folders that each host
// has used, and the port of the latest job. Of two copies, the first to run keeps the ledger.
#pragma once

#include "launcher/hosts/real_ledger_env.h"

namespace epocharray {

/// Use it on the loop, before any worker starts.
class SiteClaim {
 public:
  struct Options {
    /// This host's part of the store.
    std::filesystem::path folder;
    bool has_data = false;
    /// For how long etcd may fail.
    Duration timeout{};
    /// Sentences that end in the command with --rebuild-ledger.
    std::string rebuild_advice;
  };
  /// The other arguments must outlive it.
  SiteClaim(RealLoop& loop, RealLedgerEnv& env, const HostList& hosts, Options options)
      : loop_(loop), env_(env), hosts_(hosts), options_(std::move(options)) {}

  /// Throws UsageError if another copy has the ledger, and std::runtime_error if etcd fails.
  Task<> claim(LedgerBinding binding);

 private:
  /// False if it must be tried again.
  Task<bool> claim_port();
  Task<bool> claim_folder();

  RealLoop& loop_;
  RealLedgerEnv& env_;
  const HostList& hosts_;
  const Options options_;
  LedgerBinding binding_;
  Time started_;
};

}  // namespace epocharray
