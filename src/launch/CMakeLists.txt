# What every worker links.
ea_library(launcher_link
  SOURCES host_resources.cc job_options.cc launcher_link.cc secret.cc store_folder.cc
  DEPENDS ea_base ea_status nlohmann_json::nlohmann_json OpenSSL::Crypto)

ea_library(launch
  SOURCES announce.cc local_cluster.cc lost_ledger.cc process.cc stop_signals.cc supervisor.cc
  DEPENDS ea_launcher_link ea_io_real ea_ledger ea_observe ea_reopen)
