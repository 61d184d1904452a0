ea_library(view
  SOURCES access.cc array_shape.cc open_writes.cc part_policy.cc prefetched_parts.cc read_ahead.cc scatter.cc
          scatter_order.cc scattered_read.cc view.cc write_buffers.cc
  DEPENDS ea_metadata ea_sharing ea_write)
