// `epocharray run --hosts`: one host's part of a job on several.
#pragma once

#include "launcher/hosts/host_list.h"
#include "launcher/link/job_options.h"

namespace epocharray {

/// Starts this host's workers once the ledger is usable, and afterwards stays for as long as other
/// hosts' workers need its member of that ledger. Prints the cause of a failure and the result, and
/// returns the exit code. Throws UsageError.
///
/// `options.workers` counts this host's alone, and `options.worker` has the secret.
int run_on_host(const HostList& hosts, JobOptions options);

}  // namespace epocharray
