ea_library(wire SOURCES wire/convert.cc DEPENDS ea_base protobuf::libprotobuf-lite)
ea_protobuf(ea_wire wire/messages.proto wire/records.proto)

ea_library(rpc SOURCES call_log.cc call_times.cc flow_judge.cc peers.cc racks.cc resender.cc roster.cc
  rounds.cc DEPENDS ea_io ea_wire absl::node_hash_map)
