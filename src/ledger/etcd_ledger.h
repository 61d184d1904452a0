#pragma once

#include "base/settings.h"
#include "io/ledger.h"
#include "ledger/etcd_client.h"

namespace epocharray {

/// The ledger of a job on several hosts. The record is in two keys (record_split.h), and its
/// version is the revision of the tip's last change. As `open_ledger`; throws UsageError for a bad
/// URL or certificate file.
std::unique_ptr<Ledger> open_etcd_ledger(RealLoop& loop, const Settings& settings);

/// The request for "kv/txn" that gives a new `prefix` its first record. It is harmless to repeat.
Json first_record_request(const std::string& prefix, std::string_view record, uint64_t random);

}  // namespace epocharray
