# The launchers' decisions about the ledger. They do no I/O, and also run in the simulator.
ea_library(ledger_agent SOURCES controller.cc ledger_agent.cc peer_table.cc reconfiguration.cc
  DEPENDS ea_io fmt::fmt)

ea_library(hosts
  SOURCES etcd_process.cc host_launcher.cc host_list.cc job_status.cc real_ledger_env.cc
          rollback_mark.cc
  DEPENDS ea_launch ea_ledger ea_ledger_agent ea_membership ea_reopen ea_wire ${CMAKE_DL_LIBS})
