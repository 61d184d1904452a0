// usage: redis_reads PORT...
// Spreads the blocks over the servers on these loopback ports. Then as many clients as there are
// servers each GET one block at a time.
#include <hiredis/hiredis.h>

#include "bench/measure/stopwatch.h"
#include "bench/peers/zipf_reads.h"

namespace epocharray::bench {
namespace {

constexpr size_t kBlockBytes = kBlockWords * sizeof(uint64_t);

class Client {
 public:
  explicit Client(std::span<char*> ports) {
    for (const char* port : ports) {
      const auto& server =
          servers_.emplace_back(redisConnect("127.0.0.1", std::stoi(port)), redisFree);
      if (!server || server->err != 0) throw std::runtime_error("can't reach Redis");
      server->reader->maxbuf = 0;  // Or hiredis would free its buffer after every block.
    }
  }

  void set(uint64_t block, std::span<const uint64_t> words) {
    call(block, "SET %llu %b", words.data(), words.size_bytes());
  }

  std::span<const uint64_t> get(uint64_t block) {
    call(block, "GET %llu");
    if (reply_->len != kBlockBytes) throw std::runtime_error("Redis has lost a block");
    return {reinterpret_cast<const uint64_t*>(reply_->str), kBlockWords};
  }

 private:
  void call(unsigned long long block, const char* format, auto... rest) {
    redisContext* server = servers_[block % servers_.size()].get();
    reply_.reset(static_cast<redisReply*>(redisCommand(server, format, block, rest...)));
    if (!reply_ || reply_->type == REDIS_REPLY_ERROR) throw std::runtime_error("Redis failed");
  }

  std::vector<std::unique_ptr<redisContext, decltype(&redisFree)>> servers_;
  std::unique_ptr<redisReply, decltype(&freeReplyObject)> reply_{nullptr, freeReplyObject};
};

void run(std::span<char*> ports) {
  const auto clients = static_cast<int>(ports.size());
  seconds_in_threads(clients, [&](int index) {
    Client client(ports);
    std::vector<uint64_t> words(kBlockWords);
    for (uint64_t block = index; block < kBlocks; block += clients) {
      fill(words, kSeed, block * kBlockWords);
      client.set(block, words);
    }
  });
  std::vector<ClientFigures> all(clients);
  seconds_in_threads(clients, [&](int index) {
    Client client(ports);
    all[index] = zipf_reads(index, [&](uint64_t block) { return client.get(block); });
  });
  print_total(all);
}

}  // namespace
}  // namespace epocharray::bench

int main(int argc, char** argv) { epocharray::bench::run(std::span(argv + 1, argv + argc)); }
