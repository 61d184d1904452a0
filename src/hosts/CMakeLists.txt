set(generated ${PROJECT_BINARY_DIR}/generated)
add_custom_command(
  OUTPUT ${generated}/hosts/etcd_log.pb.cc ${generated}/hosts/etcd_log.pb.h
  COMMAND ${CMAKE_COMMAND} -E make_directory ${generated}
  COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --cpp_out=${generated} hosts/etcd_log.proto
  DEPENDS etcd_log.proto)

ea_library(hosts
  SOURCES comeback.cc elders.cc etcd_log.cc etcd_process.cc host_launcher.cc host_list.cc
          inventory.cc job_status.cc keeper.cc known_hosts.cc ledger_memory.cc ledger_rebuild.cc
          ledger_search.cc ledger_tie.cc log_mark.cc member_duty.cc mending.cc
          survey_record.cc ${generated}/hosts/etcd_log.pb.cc
  DEPENDS ea_launch ea_ledger ea_membership ea_wire protobuf::libprotobuf-lite
          ${CMAKE_DL_LIBS})
target_include_directories(ea_hosts SYSTEM PRIVATE ${generated})
