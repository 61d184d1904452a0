ea_library(io SOURCES buffer_pool.cc huge_pages.cc task.cc DEPENDS ea_base Boost::headers)
