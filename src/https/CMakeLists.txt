ea_library(https
  SOURCES credentials.cc guarded_port.cc http.cc http_client.cc http_server.cc
  DEPENDS ea_io_real OpenSSL::SSL)
