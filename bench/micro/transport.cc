// Fetches over loopback between processes, each on its own RealLoop.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <future>
#include <thread>

#include "bench/measure/stopwatch.h"
#include "platform/tcp_network.h"

namespace epocharray {
namespace {

struct Plan {
  size_t workers = 2;
  size_t bytes = 64 << 10;
  size_t depth = 1;
  size_t calls = 100'000;
  bool mesh = false;
  /// Replies are random blocks of this, so that they don't come from the processor's cache.
  size_t array_bytes = size_t{2} << 30;
  std::shared_ptr<std::byte> array;
  TcpOptions tcp = {.host = "127.0.0.1", .secret = "secret"};
};

/// In memory that all the processes share.
struct SharedState {
  pthread_barrier_t barrier;
  std::atomic<size_t> answered;
  std::atomic<size_t> failed;
  std::array<std::array<char, 32>, 4096> addresses;

  void meet() { pthread_barrier_wait(&barrier); }
};

/// Without `mesh`, each even worker fetches from the next. With it, every worker calls every worker
/// in every traffic class.
class Worker {
 public:
  Worker(const Plan& plan, SharedState& shared, size_t rank)
      : plan_(plan), shared_(shared), rank_(rank) {}

  void run() {
    loop_.enter([&] { listen(); });
    shared_.meet();
    std::promise<void> finished;
    loop_.enter([&] { scope_.spawn(call_all(finished)); });
    finished.get_future().wait();
    shared_.meet();
  }

 private:
  Buffer random_block() {
    const size_t offset = loop_.random() % (plan_.array_bytes / plan_.bytes) * plan_.bytes;
    return {{plan_.array, plan_.array.get() + offset}, plan_.bytes};
  }

  void listen() {
    network_ = listen_tcp(loop_, plan_.tcp);
    network_->address().copy(shared_.addresses[rank_].data(), shared_.addresses[rank_].size());
    network_->receive_writes_into(&writes_);
    network_->serve([this](Packet request, const std::unique_ptr<Responder>& responder) {
      responder->reply({std::move(request.head), random_block()});
    });
  }

  Task<> call_all(std::promise<void>& finished) {
    const size_t calls = plan_.mesh ? 3 * plan_.workers : rank_ % 2 == 0 ? plan_.calls : 0;
    TaskGroup group(loop_);
    for (size_t slot = 0; slot < plan_.depth; ++slot) group.spawn(call_some(calls));
    co_await group.wait();
    finished.set_value();
  }

  Task<> call_some(size_t calls) {
    const Buffer space = Buffer::of(std::string(plan_.bytes, 0));
    size_t answered = 0;
    while (started_ < calls) {
      const size_t step = plan_.mesh ? started_ : 3 + static_cast<size_t>(TrafficClass::read);
      ++started_;
      const auto traffic_class = static_cast<TrafficClass>(step % 3);
      const Packet request = {std::string(32, 'h'),
                              traffic_class == TrafficClass::write ? random_block() : Buffer()};
      const char* peer = shared_.addresses[(rank_ + step / 3) % plan_.workers].data();
      Future<Network::Outcome> outcome(loop_);
      const auto deadline = loop_.after(std::chrono::seconds(5), [] {});
      const auto pending = network_->call(peer, traffic_class, request, space, outcome.callback());
      const Network::Outcome result = co_await outcome.get();
      result.error.empty() ? ++answered : ++shared_.failed;
    }
    shared_.answered += answered;
  }

  const Plan& plan_;
  SharedState& shared_;
  const size_t rank_;
  RealLoop loop_;
  BufferPool writes_{loop_, 8, plan_.bytes};
  std::unique_ptr<Network> network_;
  size_t started_ = 0;
  Scope scope_;
};

SharedState& make_shared_state(size_t processes) {
  void* memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  auto& shared = *new (memory) SharedState{};
  pthread_barrierattr_t attributes;
  pthread_barrierattr_init(&attributes);
  pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&shared.barrier, &attributes, processes);
  return shared;
}

void measure(const Plan& plan) {
  SharedState& shared = make_shared_state(plan.workers + 1);
  for (size_t rank = 0; rank < plan.workers; ++rank) {
    if (fork() != 0) continue;
    Worker worker(plan, shared, rank);
    worker.run();
    _exit(0);
  }
  shared.meet();
  const bench::Stopwatch watch;
  shared.meet();
  const double seconds = watch.seconds();
  while (wait(nullptr) > 0) continue;

  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  const auto us = [](timeval time) { return 1e6 * time.tv_sec + time.tv_usec; };
  const auto calls = static_cast<double>(shared.answered);
  fmt::print(
      "{:.1f} s, {:.1f} k calls/s, {} failed; CPU us per call {:.1f} user + {:.1f} system; "
      "peak RSS {:.1f} MiB\n",
      seconds, calls / seconds / 1e3, shared.failed.load(), us(usage.ru_utime) / calls,
      us(usage.ru_stime) / calls, usage.ru_maxrss / 1024.0);
}

}  // namespace
}  // namespace epocharray

int main(int argc, char** argv) {
  epocharray::Plan plan;
  CLI::App app("Measures the TCP network alone");
  app.add_option("--workers", plan.workers)->check(CLI::Range(2, 4096));
  app.add_option("--bytes", plan.bytes, "Of each payload");
  app.add_option("--depth", plan.depth, "Open calls of each caller");
  app.add_option("--calls", plan.calls, "Of each pair");
  app.add_option("--max-connections", plan.tcp.max_connections);
  // This shows what connections cost: three million took 44 s. It is off since the usual figure is
  // for open ones. Use it after changing how they are made or closed (journal/transport.md).
  app.add_flag("--mesh", plan.mesh, "Every worker calls every worker once in each traffic class");
  // This shows what TLS costs: 188 us of CPU for a block, against 114. It is off as in a job. Use
  // it after changing the handshake or the frames (journal/bugs/stranger-relays-the-handshake.md).
  app.add_flag("--tls", plan.tcp.tls);
  CLI11_PARSE(app, argc, argv);
  plan.tcp.workers = plan.workers;
  if (plan.mesh) plan.array_bytes = plan.bytes;
  plan.array = epocharray::map_memory(plan.array_bytes);
  std::fill_n(plan.array.get(), plan.array_bytes, std::byte{1});
  epocharray::measure(plan);
}
