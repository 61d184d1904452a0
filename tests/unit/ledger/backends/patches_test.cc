#include "ledger/backends/patches.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "base/malformed.h"
#include "ledger/record/transitions.h"

namespace epocharray {
namespace {

TEST(Patches, AnyEditComesThroughAndFitsOnlyItsOwnText) {
  std::mt19937_64 random(1);
  std::string text;
  for (int round = 0; round < 300; ++round) {
    std::string edited = text;
    for (uint64_t edit = random() % 4; edit > 0; --edit) {
      std::string bytes(random() % 200, '\0');
      for (char& byte : bytes) byte = char(random() % (round % 2 == 0 ? 2 : 256));
      const size_t at = random() % (edited.size() + 1);
      edited.replace(at, random() % 150, bytes);
    }
    ASSERT_EQ(apply_patch(text, make_patch(text, edited)), edited);
    text = edited;
  }
  EXPECT_EQ(apply_patch(text, make_patch(text, "")), "");
  EXPECT_THROW(apply_patch("x" + text, make_patch(text, text + "x")), Malformed);
}

/// The records of a job that starts, commits, and then loses a host.
std::array<std::string, 3> records_of_job(int hosts, int workers_each) {
  std::mt19937_64 random(1);
  wire::LedgerRecord record = new_ledger(StoreId{1}, kDefaultBlockBytes);
  record.mutable_incarnation()->set_number(1);
  std::vector<wire::Registration> registrations;
  for (int host = 0; host < hosts; ++host) {
    const std::string name = fmt::format("node{:04}.astro.brackenridge.example.edu", host);
    record.add_listed_hosts(name);
    const uint64_t launch = random();
    for (int worker = 0; worker < workers_each; ++worker) {
      wire::Registration& each = registrations.emplace_back();
      each.set_launch(launch);
      each.mutable_identity()->set_name(fmt::format("{}/{}", name, worker));
      each.mutable_identity()->set_machine(name);
      each.mutable_member()->set_address(fmt::format("{}:{}", name, 14703 + worker));
      each.mutable_member()->set_process(random());
      each.mutable_member()->set_shared_memory((random() % (1 << 22)) << 32 | 12);  // A pid.
    }
  }
  std::array<std::string, 3> records;
  start_view_change(record, Cause());
  finish_view_change(record, registrations, Settings(), random());
  records[0] = serialize(record);
  commit(record, 1, false);
  records[1] = serialize(record);
  const auto lost = registrations.begin() + std::ptrdiff_t{hosts / 2} * workers_each;
  registrations.erase(lost, lost + workers_each);
  // Only a job's first view change alters every member like this.
  for (wire::Registration& each : registrations) each.mutable_member()->set_has_opening(true);
  start_view_change(record, Cause());
  finish_view_change(record, registrations, Settings(), random());
  records[2] = serialize(record);
  return records;
}

TEST(Patches, AHostOfTheLargestJobsGetsAListInUnderAMegabyte) {
  for (const auto& [hosts, workers_each] : {std::pair(4000, 1), std::pair(400, 64)}) {
    const auto [started, committed, changed] = records_of_job(hosts, workers_each);
    const size_t start_bytes = make_patch("", started).size();
    const size_t change_bytes =
        make_patch(started, committed).size() + make_patch(committed, changed).size();
    fmt::print("{} hosts of {}: a record has {} bytes. A start sends {}, and a view change {}\n",
               hosts, workers_each, changed.size(), start_bytes, change_bytes);
    EXPECT_LT(start_bytes, 1'000'000);
    EXPECT_LT(change_bytes, 1'000'000 / 8) << "a host may pass it on to eight";
  }
}

}  // namespace
}  // namespace epocharray
