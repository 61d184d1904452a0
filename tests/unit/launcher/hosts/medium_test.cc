// Block devices as Linux shows them, in a tree that is laid out like sysfs.
#include "launcher/hosts/medium.h"

#include <gmock/gmock.h>

#include <fstream>

#include "launcher/link/store_folder.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

class Devices : public testing::Test {
 protected:
  fs::path add(const fs::path& path) const {
    fs::create_directories(sysfs_ / path);
    return sysfs_ / path;
  }
  static void write(const fs::path& file, const char* text) { std::ofstream(file) << text << '\n'; }

  fs::path stack(const std::string& name, const std::vector<fs::path>& beneath) const {
    const fs::path slaves = add("devices/virtual/block/" + name + "/slaves");
    for (const fs::path& each : beneath) fs::create_symlink(each, slaves / each.filename());
    return slaves.parent_path();
  }
  fs::path partition_of(const fs::path& disk) const {
    const fs::path part = add(disk / (disk.filename().string() + "1"));
    write(part / "partition", "1");
    return part;
  }
  fs::path iscsi_disk() const {
    add("class/iscsi_host/host3");
    return add("devices/platform/host3/session1/target3:0:0/3:0:0:1/block/sdb");
  }
  fs::path sata_disk() const {
    return add("devices/pci0000:00/0000:00:1f.2/ata1/host0/target0:0:0/0:0:0:0/block/sda");
  }
  fs::path nvme_disk(const fs::path& controller, const char* transport, const fs::path& parent) {
    write(add(controller) / "transport", transport);
    const fs::path disk = add(parent / "nvme0n1");
    fs::create_symlink(disk.parent_path(), disk / "device");
    return disk;
  }

  std::vector<std::string> found(const fs::path& device,
                                 Medium::Kind kind = Medium::Kind::may_be_shared) const {
    std::vector<std::string> names;
    for (const Medium& medium : media_of_device(device, sysfs_)) {
      EXPECT_EQ(medium.kind, kind);
      names.push_back(medium.name);
    }
    return names;
  }

  const StoreFolder folder_{""};
  const fs::path sysfs_ = folder_.path();
};

TEST_F(Devices, ThoseInsideTheHostAreItsOwn) {
  iscsi_disk();
  const fs::path controller = "devices/pci0000:00/0000:00:03.0/nvme/nvme0";
  const fs::path nvme = nvme_disk(controller, "pcie", controller);
  EXPECT_THAT(found(stack("dm-0", {stack("md0", {partition_of(sata_disk()), nvme})})), IsEmpty());
  EXPECT_THAT(found(add("devices/pci0000:00/0000:00:02.0/virtio1/block/vda")), IsEmpty());
}

TEST_F(Devices, ThoseAcrossANetworkMayBeShared) {
  EXPECT_THAT(found(partition_of(iscsi_disk())), ElementsAre("iSCSI (sdb)"));
  EXPECT_THAT(found(add("devices/virtual/block/nbd0")), ElementsAre("NBD (nbd0)"));
  EXPECT_THAT(found(add("devices/rbd/0/block/rbd0")), ElementsAre("RBD (rbd0)"));
  add("class/fc_host/host7");
  EXPECT_THAT(found(add("devices/pci0/host7/rport-7:0-0/target7:0:0/7:0:0:0/block/sdc")),
              ElementsAre("Fibre Channel (sdc)"));
  const fs::path controller = "devices/virtual/nvme-fabrics/ctl/nvme0";
  EXPECT_THAT(found(nvme_disk(controller, "tcp", controller)),
              ElementsAre("NVMe over tcp (nvme0n1)"));
  const fs::path subsystem = "devices/virtual/nvme-subsystem/nvme-subsys0";
  EXPECT_THAT(found(nvme_disk(subsystem / "nvme1", "rdma", subsystem)),
              ElementsAre("NVMe over rdma (nvme0n1)"));
}

TEST_F(Devices, AlsoBeneathDeviceMapperAndMd) {
  const fs::path raid = stack("md0", {sata_disk(), partition_of(iscsi_disk())});
  EXPECT_THAT(found(stack("dm-0", {partition_of(raid)})), ElementsAre("iSCSI (sdb)"));
  EXPECT_THAT(found(stack("dm-1", {add("devices/virtual/block/zram0")}), Medium::Kind::memory),
              ElementsAre("zram (zram0)"));
}

}  // namespace
}  // namespace epocharray
