#include "launcher/link/file_systems.h"

#include <sys/statfs.h>

namespace epocharray {
namespace {

using enum Medium::Kind;

constexpr uint32_t kZfs = 0x2FC12FC1;

/// By the numbers that statfs gives. ZFS does not show its devices.
const std::pair<uint32_t, Medium> kFileSystems[] = {
    {0x01021994, {memory, "tmpfs"}},         {0x858458F6, {memory, "ramfs"}},
    {0x65735546, {may_be_shared, "FUSE"}},   {0x01021997, {may_be_shared, "9p"}},
    {0x786F4256, {may_be_shared, "vboxsf"}}, {kZfs, {may_be_shared, "ZFS"}},
    {0x00006969, {file_server, "NFS"}},      {0x0BD00BD0, {file_server, "Lustre"}},
    {0x47504653, {file_server, "GPFS"}},     {0x19830326, {file_server, "BeeGFS"}},
    {0x00C36400, {file_server, "Ceph"}},     {0xFF534D42, {file_server, "CIFS"}},
    {0xFE534D42, {file_server, "SMB"}},      {0x5346414F, {file_server, "AFS"}},
    {0x6B414653, {file_server, "AFS"}},      {0xAAD7AAEA, {file_server, "PanFS"}},
    {0x01161970, {file_server, "GFS2"}},     {0x7461636F, {file_server, "OCFS2"}},
    {0x20030528, {file_server, "OrangeFS"}}, {0x18031977, {file_server, "WekaFS"}}};

}  // namespace

std::optional<Medium> medium_of_type(uint32_t type) {
  for (const auto& [known, medium] : kFileSystems) {
    if (known == type) return medium;
  }
  return std::nullopt;
}

bool is_on_network(const std::filesystem::path& path) {
  struct statfs system {};
  if (statfs(path.c_str(), &system) != 0 || system.f_type == kZfs) return false;
  const std::optional<Medium> medium = medium_of_type(uint32_t(system.f_type));
  return medium && medium->kind != memory;
}

}  // namespace epocharray
