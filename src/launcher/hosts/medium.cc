#include "launcher/hosts/medium.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/btrfs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <fstream>

#include "base/files.h"
#include "base/switches.h"
#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

namespace fs = std::filesystem;
using enum Medium::Kind;

/// By how the kernel's name for a block device begins.
const std::pair<const char*, Medium> kDrivers[] = {
    {"ram", {memory, "a RAM disk"}},   {"zram", {memory, "zram"}},
    {"nbd", {may_be_shared, "NBD"}},   {"rbd", {may_be_shared, "RBD"}},
    {"rnbd", {may_be_shared, "RNBD"}}, {"drbd", {may_be_shared, "DRBD"}},
    {"ublk", {may_be_shared, "ublk"}}, {"etherd", {may_be_shared, "ATA over Ethernet"}},
    {"zd", {may_be_shared, "ZFS"}}};

/// By the class in sysfs that lists a SCSI disk's adapter.
constexpr std::pair<const char*, const char*> kScsiFabrics[] = {
    {"iscsi_host", "iSCSI"}, {"fc_host", "Fibre Channel"}, {"srp_host", "SRP"}};

/// Empty if there is no such file.
std::string first_line(const fs::path& file) {
  std::string line;
  std::getline(std::ifstream(file), line);
  return line;
}

std::vector<fs::path> entries_of(const fs::path& folder) {
  std::error_code missing;
  return {fs::directory_iterator(folder, missing), {}};
}

std::vector<Medium> media_of_devices_in(const fs::path& folder, const fs::path& sysfs) {
  std::vector<Medium> media;
  for (const fs::path& device : entries_of(folder))
    std::ranges::move(media_of_device(device, sysfs), std::back_inserter(media));
  return media;
}

std::vector<Medium> media_of_number(dev_t number) {
  return media_of_device(fmt::format("/sys/dev/block/{}:{}", major(number), minor(number)));
}

/// Btrfs gives its files a device number of its own, and may span several devices.
std::vector<Medium> media_of_btrfs(const fs::path& path) {
  const Descriptor opened(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  btrfs_ioctl_fs_info_args info{};
  if (ioctl(opened.get(), BTRFS_IOC_FS_INFO, &info) != 0) return {{may_be_shared, "Btrfs"}};
  std::string uuid = fmt::format("{:02x}", fmt::join(info.fsid, ""));
  for (const size_t dash : {8, 13, 18, 23}) uuid.insert(dash, "-");
  return media_of_devices_in(fs::path("/sys/fs/btrfs") / uuid / "devices", "/sys");
}

std::vector<Medium> media_of_loop(const fs::path& loop) {
  std::string file = first_line(loop / "backing_file");
  if (file.ends_with(" (deleted)")) file = fs::path(file).parent_path();
  struct stat status {};
  if (stat(file.c_str(), &status) != 0)
    return {{may_be_shared, fmt::format("a loop device, whose file {} is out of sight", file)}};
  std::vector<Medium> media =
      S_ISBLK(status.st_mode) ? media_of_number(status.st_rdev) : media_of(file);
  for (Medium& medium : media) medium.name += fmt::format(", through the image {}", file);
  // The rest of the file may be another host's disk.
  if (first_line(loop / "offset") != "0" || first_line(loop / "sizelimit") != "0")
    media.push_back({may_be_shared, fmt::format("a part of the image {}", file)});
  return media;
}

/// Empty if the disk is not reached over a network.
std::string fabric_of(const fs::path& disk, const fs::path& sysfs) {
  for (const fs::path& part : disk) {
    for (const auto& [kind, name] : kScsiFabrics) {
      if (part.string().starts_with("host") && fs::exists(sysfs / "class" / kind / part))
        return name;
    }
  }
  if (!disk.filename().string().starts_with("nvme")) return "";
  // With several paths, the disk's device is a subsystem, which has a controller for each.
  std::vector<fs::path> controllers = entries_of(disk / "device");
  controllers.push_back(disk / "device");
  for (const fs::path& controller : controllers) {
    const std::string transport = first_line(controller / "transport");
    if (!transport.empty() && transport != "pcie") return "NVMe over " + transport;
  }
  return "";
}

void check_medium(const fs::path& folder, const Medium& medium, const Settings& settings) {
  // This variable allows a store that a loss of power erases (no gain was measured). It is off
  // since every commit is reported as saved. Set it for tests and trials (journal/racks.md).
  if (medium.kind == memory && !is_switched_on("EPOCHARRAY_STORE_IN_MEMORY")) {
    throw UsageError(fmt::format(
        "{} is in memory, on {}, so a loss of power would erase all that was saved. Give --dir a "
        "folder on a disk. For a trial, set EPOCHARRAY_STORE_IN_MEMORY=1",
        folder.string(), medium.name));
  }
  if (settings.shared_disk) return;
  if (medium.kind == file_server) {
    throw UsageError(fmt::format(
        "{} is on {}, so both copies of each block would be lost with one disk or file server. "
        "Give --dir a folder on each host's own disk, or add --shared-disk if you mean to rely on "
        "that one",
        folder.string(), medium.name));
  }
  // A scheduler knows its switches, and nothing of disks.
  if (medium.kind == may_be_shared && (settings.rack.empty() || settings.is_rack_a_hint)) {
    throw UsageError(fmt::format(
        "{} is on {}, which may hold another host's copies too. Give --dir a folder on each "
        "host's own disk. Or give each host a --rack, the same for hosts that share a device or "
        "its server. Or add --shared-disk if you mean to rely on one for all",
        folder.string(), medium.name));
  }
}

}  // namespace

std::vector<Medium> media_of(const fs::path& path) {
  struct statfs system {};
  struct stat status {};
  if (statfs(path.c_str(), &system) != 0 || stat(path.c_str(), &status) != 0) return {};
  if (const auto medium = medium_of_type(uint32_t(system.f_type))) return {*medium};
  return uint32_t(system.f_type) == BTRFS_SUPER_MAGIC ? media_of_btrfs(path)
                                                      : media_of_number(status.st_dev);
}

std::vector<Medium> media_of_device(const fs::path& device, const fs::path& sysfs) {
  std::error_code missing;
  fs::path disk = fs::canonical(device, missing);
  if (missing) return {};
  if (fs::exists(disk / "partition")) disk = disk.parent_path();
  const std::string name = disk.filename();
  for (const auto& [prefix, medium] : kDrivers) {
    if (name.starts_with(prefix)) return {{medium.kind, fmt::format("{} ({})", medium.name, name)}};
  }
  if (fs::exists(disk / "loop")) return media_of_loop(disk / "loop");
  if (const std::string fabric = fabric_of(disk, sysfs); !fabric.empty())
    return {{may_be_shared, fmt::format("{} ({})", fabric, name)}};
  return media_of_devices_in(disk / "slaves", sysfs);  // Those beneath device-mapper or md.
}

void check_media(const fs::path& folder, const Settings& settings) {
  for (const Medium& medium : media_of(folder))
    check_medium(folder.parent_path(), medium, settings);
  for (const fs::path& entry : entries_of(folder)) {
    if (!entry.filename().string().starts_with("worker-")) continue;
    for (const Medium& medium : media_of(entry)) check_medium(entry, medium, settings);
  }
}

}  // namespace epocharray
