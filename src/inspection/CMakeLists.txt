# Programs link this part, for `Store::open`.
ea_library(reading
  SOURCES checkpoint_reader.cc last_commit.cc offline_store.cc read_records.cc saved_commit.cc
          store.cc
  DEPENDS ea_api ea_checkpoint_format ea_reopen)
target_link_libraries(epocharray INTERFACE ea_reading)

ea_library(inspection
  SOURCES audit.cc checkpoint_audit.cc checkpoint_writer.cc disk_audit.cc listing.cc
          lost_records.cc visit.cc
  DEPENDS ea_reading absl::time)
