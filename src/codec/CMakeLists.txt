ea_library(codec SOURCES bit_planes.cc image.cc DEPENDS ea_base)
