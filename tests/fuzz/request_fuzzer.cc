// Any requests, from somebody who has the secret and knows the fence, into a running worker. It may
// abort the epoch, but the job must then recover and commit.
#include <fuzzer/FuzzedDataProvider.h>

#include <deque>

#include "base/check.h"
#include "ledger/record/transitions.h"
#include "rpc/wire/convert.h"
#include "sim/sim_disk.h"
#include "sim/sim_ledger.h"
#include "sim/sim_network.h"
#include "sim/sim_shared_memory.h"
#include "worker/worker.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

constexpr int kWorkers = 2;

struct Site {
  sim::World world{1};
  sim::Links links{world, 100us};
  sim::Fabric fabric{world, links, {}};
  sim::LedgerService ledger;
  sim::SharedTables tables;
};

Settings settings_of(int number) {
  return {.name = std::to_string(number),
          .machine = std::to_string(number),
          .launch = 1,
          .expected_workers = kWorkers,
          .start_order = uint32_t(number),
          .cache_bytes = uint64_t{kMinCacheBlocks} * kMinBlockBytes,
          .block_bytes = kMinBlockBytes};
}

class Victim {
 public:
  Victim(Site& site, int number)
      : loop_(site.world.new_loop()),
        context_{loop_, settings_of(number), [](LogLevel, const std::string&) {}},
        network_(site.fabric, loop_, sim::MachineId{number}, 1),
        ledger_(site.world, site.links, site.ledger, loop_, sim::MachineId{number}),
        disk_(platter_.attach(loop_)),
        shared_memory_(site.tables, loop_, platter_),
        worker_(context_, {network_, *disk_, ledger_, shared_memory_},
                {[](Time) {}, [](const DiskFailure&) { EA_CHECK(false); }}) {}
  ~Victim() { loop_.kill(); }

  void start_sync() {
    loop_.post({}, [this] { scope_.spawn(sync()); });
  }
  int syncs() const { return syncs_; }

 private:
  Task<> sync() {
    for (const int before = syncs_; syncs_ == before;) {
      try {
        co_await worker_.recover();
        const wire::Outcome nothing;
        co_await worker_.sync(nothing);
        ++syncs_;
      } catch (const EpochAborted&) {
        // That is the answer to a malformed request.
      }
    }
  }

  sim::SimLoop& loop_;
  Context context_;
  sim::SimNetwork network_;
  sim::SimLedger ledger_;
  sim::SimDisk platter_{1};
  std::unique_ptr<Disk> disk_;
  sim::SimSharedMemory shared_memory_;
  Worker worker_;
  int syncs_ = 0;
  Scope scope_;
};

/// Some kind of request with any bytes as its fields.
std::string any_head(FuzzedDataProvider& input) {
  const int field = input.ConsumeIntegralInRange<int>(wire::Request::kPingFieldNumber,
                                                      wire::Request::kReadBackFieldNumber);
  const std::string body = input.ConsumeRandomLengthString(127);
  return std::string{char(field << 3 | 0x82), char(field >> 4), char(body.size())} + body;
}

/// Any bytes, or a part of a block that makes sense.
std::string any_fragments(FuzzedDataProvider& input) {
  if (input.ConsumeBool()) return input.ConsumeRandomLengthString(127);
  const auto begin = input.ConsumeIntegralInRange<uint32_t>(0, kMinBlockBytes - 1);
  const auto end = input.ConsumeIntegralInRange<uint32_t>(begin + 1, kMinBlockBytes);
  const std::vector<std::byte> encoded(kMinBlockBytes);
  std::string fragments;
  append_fragments(fragments, BlockId{input.ConsumeIntegral<uint8_t>()}, IntervalSet({begin, end}),
                   encoded);
  return fragments;
}

/// By chance alone, few would get past the fence and the checksum, or bring the right payload.
Packet forge(FuzzedDataProvider& input, const wire::LedgerRecord& record,
             TrafficClass& traffic_class) {
  const std::string head = any_head(input);
  wire::Request request;
  if (!request.ParseFromString(head)) return {head, {}};
  // A round's part would stand in for a member's own. metadata_fuzzer covers what they carry.
  if (request.has_round()) request.clear_round();
  std::string bytes(request.has_write() ? kMinBlockBytes : 0, 'x');
  if (request.has_write_parts()) bytes = any_fragments(input).substr(0, kMinBlockBytes);
  const Payload payload = Payload::of(Buffer::of(std::move(bytes)));
  request.set_generation(record.generation());
  request.set_epoch(record.commit_epoch());
  request.set_to(record.members(0).process());
  request.set_from(1 + request.from() % 3);
  request.set_payload_checksum(payload.checksum);
  traffic_class = request.has_write() || request.has_write_parts() ? TrafficClass::write
                                                                   : TrafficClass::control;
  return {request.SerializeAsString(), payload.bytes};
}

void attack(FuzzedDataProvider& input) {
  Site site;
  std::deque<Victim> victims;
  for (int number = 0; number < kWorkers; ++number) victims.emplace_back(site, number);
  const auto sync_all = [&](int count) {
    for (Victim& victim : victims) victim.start_sync();
    const auto is_done = [&](const Victim& victim) { return victim.syncs() == count; };
    EA_CHECK(site.world.run_until([&] { return std::ranges::all_of(victims, is_done); }, 10min));
  };
  sync_all(1);

  const wire::LedgerRecord record = parse_ledger_record(site.ledger.record);
  sim::SimLoop& loop = site.world.new_loop();
  sim::SimNetwork network(site.fabric, loop, sim::MachineId{kWorkers}, 1);
  std::vector<std::unique_ptr<Pending>> calls;
  while (input.remaining_bytes() > 0 && calls.size() < 16) {
    TrafficClass traffic_class = TrafficClass::control;
    Packet packet = forge(input, record, traffic_class);
    calls.push_back(network.call(record.members(0).address(), traffic_class, std::move(packet), {},
                                 [](const Network::Outcome&) {}));
  }
  site.world.run_for(50ms);
  sync_all(2);
  loop.kill();
}

}  // namespace
}  // namespace epocharray

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silence;
  FuzzedDataProvider input(data, size);
  epocharray::attack(input);
  return 0;
}
