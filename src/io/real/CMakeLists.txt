ea_library(io_real SOURCES
  combining_lock.cc
  contiguous_area.cc
  data_folder.cc
  disk_call.cc
  file_disk.cc
  latch.cc
  process_memory.cc
  real_loop.cc
  spare_cores.cc
  tcp_network.cc
  tcp/acceptor.cc
  tcp/address.cc
  tcp/client.cc
  tcp/connection.cc
  tcp/dialer.cc
  tcp/framing.cc
  tcp/handshake.cc
  tcp/incoming.cc
  tcp/outgoing.cc
  tcp/round_trip.cc
  tcp/send_queue.cc
  tcp/server.cc
  tcp/socket.cc
  tcp/strangers.cc
  tcp/tls_session.cc
  thread_engine.cc
  udp/datagram.cc
  udp/paths.cc
  udp/port.cc
  udp/small_reads.cc
  uring_engine.cc
  DEPENDS ea_io absl::flat_hash_map absl::flat_hash_set absl::function_ref OpenSSL::SSL Threads::Threads
          ${URING_LIBRARY})
# We have coroutines of our own, and Boost 1.74's don't compile with GCC 12.
target_compile_definitions(ea_io_real PUBLIC BOOST_ASIO_DISABLE_CO_AWAIT)
# GCC warns that TSan ignores the fences around Asio's handlers. The loop's lock orders them anyway.
target_compile_options(ea_io_real PUBLIC $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
