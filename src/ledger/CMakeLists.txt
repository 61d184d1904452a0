ea_library(ledger_record
  SOURCES record/end_ranks.cc record/exclusion.cc record/incarnation.cc
          record/inputs.cc record/ledger_client.cc
          record/invariants.cc record/ledger_pool.cc record/listed_hosts.cc
          record/ledger_record.cc record/quorum.cc record/retry_limit.cc record/runs.cc
          record/drains.cc record/full_disks.cc
          record/named_runs.cc record/sick_leave.cc record/transitions.cc
  DEPENDS ea_rpc absl::algorithm_container)

# The launchers' decisions about etcd's members. They do no I/O, and also run in the simulator.
ea_library(ledger_agent
  SOURCES agent/comparison.cc agent/controller.cc agent/job_identity.cc agent/ledger_agent.cc
          agent/opener.cc agent/own_member.cc agent/peer_table.cc agent/reconfiguration.cc
  DEPENDS ea_io ea_rpc)

ea_library(ledger
  SOURCES backends/confirmed_reads.cc backends/etcd_client.cc backends/etcd_ledger.cc
          backends/ledger_folder.cc backends/open_ledger.cc backends/patches.cc
          backends/record_split.cc backends/relay.cc backends/relayed_ledger.cc
  DEPENDS ea_https ea_ledger_agent ea_ledger_record absl::flat_hash_map nlohmann_json::nlohmann_json)
ea_protobuf(ea_ledger backends/relay.proto)
