ea_library(platform
  SOURCES disk/contiguous_area.cc disk/closed_on_fork.cc disk/data_folder.cc disk/disk_call.cc disk/file_disk.cc
          disk/other_writers.cc disk/posix_folder.cc disk/process_memory.cc disk/thread_engine.cc
          disk/uring_engine.cc loop/combining_lock.cc
          loop/idle_cores.cc loop/latch.cc loop/real_loop.cc loop/watch.cc
          tcp/address.cc tcp/client.cc
          tcp/connection.cc tcp/dialer.cc tcp/frame_signer.cc tcp/framing.cc tcp/handshake.cc
          tcp/incoming.cc tcp/outgoing.cc tcp/round_trip.cc tcp/send_queue.cc tcp/server.cc
          tcp/socket.cc
          tcp/tls_session.cc tcp/unproven_sockets.cc tcp_network.cc udp/datagram.cc udp/paths.cc
          udp/port.cc udp/small_reads.cc
  DEPENDS ea_io absl::flat_hash_map absl::flat_hash_set absl::function_ref OpenSSL::SSL
          Threads::Threads ${URING_LIBRARY})
# We have coroutines of our own, and Boost 1.74's don't compile with GCC 12.
target_compile_definitions(ea_platform PUBLIC BOOST_ASIO_DISABLE_CO_AWAIT)
# GCC warns that TSan ignores the fences around Asio's handlers. The loop's lock orders them anyway.
target_compile_options(ea_platform PUBLIC $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)

ea_library(https
  SOURCES https/credentials.cc https/http.cc https/http_client.cc https/http_server.cc
  DEPENDS ea_platform)
