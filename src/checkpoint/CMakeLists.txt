ea_library(checkpoint_format
  SOURCES format/data_file.cc format/descent.cc format/heads.cc format/location.cc
          format/manifest.cc format/names.cc format/series.cc
  DEPENDS ea_metadata)
ea_protobuf(ea_checkpoint_format format/checkpoint.proto)

ea_library(checkpoint
  SOURCES changed_extents.cc checkpointer.cc choice.cc going_back.cc head_keeper.cc member.cc
          own_files.cc part_writer.cc restorer.cc salvage.cc schedule.cc shared_files.cc staging.cc
  DEPENDS ea_checkpoint_format ea_membership)
ea_protobuf(ea_checkpoint rounds.proto)
