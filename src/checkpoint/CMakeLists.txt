ea_library(checkpoint_format
  SOURCES format/data_file.cc format/location.cc format/manifest.cc format/names.cc format/series.cc
  DEPENDS ea_metadata)
ea_protobuf(ea_checkpoint_format format/checkpoint.proto)
