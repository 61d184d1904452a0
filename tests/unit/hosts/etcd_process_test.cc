#include "hosts/etcd_process.h"

#include <gtest/gtest.h>

#include "unit/io/temporary_folder.h"

namespace epocharray {
namespace {

// Otherwise it would count towards "most members are old" when another is put back much later.
TEST(EtcdProcess, AHostWhoseOldMemberWasErasedNoLongerCountsAsOld) {
  const TemporaryFolder root;
  const std::filesystem::path folder = root.path() + "/etcd";
  std::filesystem::create_directories(folder / "member/wal");
  write_file(folder / "origin", "another folder", Durability::cached);
  const HostList hosts{.hosts = {"127.9.9.9"}, .self = "127.9.9.9"};
  RealLoop loop;
  loop.enter([&] {
    EtcdProcess etcd(loop, hosts, "secret", folder);
    EXPECT_TRUE(etcd.is_held() && etcd.was_old());
    etcd.retire();
    EXPECT_FALSE(etcd.is_held() || etcd.was_old());
  });
}

}  // namespace
}  // namespace epocharray
