#pragma once

#include "base/settings.h"
#include "io/ledger.h"
#include "io/real/real_loop.h"

namespace epocharray {

/// Where the two parts of the record are (record_split.h), after the store's prefix.
constexpr const char* kTipKey = "/record";
constexpr const char* kBaseKey = "/base";

/// The ledger of a job on several hosts. The record is in two keys (record_split.h), and its
/// version is the revision of the tip's last change. As `open_ledger`; throws UsageError for a bad
/// URL or certificate file.
std::unique_ptr<Ledger> open_etcd_ledger(RealLoop& loop, const Settings& settings);

}  // namespace epocharray
