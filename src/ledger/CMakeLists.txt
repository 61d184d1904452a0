ea_library(ledger
  SOURCES embedded_ledger.cc etcd_client.cc etcd_ledger.cc ledger_folder.cc
          open_ledger.cc record_split.cc
  DEPENDS ea_https ea_io_real nlohmann_json::nlohmann_json)
