#include "dataflow/formats/permissions.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <vector>

#include "dataflow/tables/file.h"

namespace epocharray::dataflow {
namespace {

constexpr char kPosixAcl[] = "system.posix_acl_access";
constexpr char kNfsAcl[] = "system.nfs4_acl";

bool means_no_acl(int error) { return error == ENODATA || error == ENOTSUP; }

/// False if the mode of `of` would mean something else on `path`. With an ACL, the group's bits are
/// only a limit for its entries, and an entry may deny what the mode gives to everybody.
bool take_acl(const std::string& path, const std::string& of, bool has_same_group) {
  std::vector<char> acl(XATTR_SIZE_MAX);
  for (const char* kind : {kPosixAcl, kNfsAcl}) {
    const ssize_t bytes = ::getxattr(of.c_str(), kind, acl.data(), acl.size());
    if (bytes > 0)
      return has_same_group && ::setxattr(path.c_str(), kind, acl.data(), bytes, 0) == 0;
    if (bytes < 0 && !means_no_acl(errno)) return false;
  }
  const bool has_inherited_one = ::getxattr(path.c_str(), kPosixAcl, nullptr, 0) > 0;
  return !has_inherited_one || ::removexattr(path.c_str(), kPosixAcl) == 0 || means_no_acl(errno);
}

}  // namespace

void take_permissions(const std::string& path, const std::string& of, mode_t more) {
  struct stat old {};
  struct stat now {};
  if (::stat(of.c_str(), &old) != 0 || !S_ISREG(old.st_mode)) return;
  if (::stat(path.c_str(), &now) != 0) return;
  const bool has_same_group =
      now.st_gid == old.st_gid || ::chown(path.c_str(), -1, old.st_gid) == 0;
  mode_t mode = (old.st_mode & ACCESSPERMS) | more;
  if (!take_acl(path, of, has_same_group)) mode &= S_IRWXU;
  if (!has_same_group) {
    const mode_t of_everybody = mode >> 3 & mode & S_IRWXO;
    mode = (mode & S_IRWXU) | of_everybody << 3 | of_everybody;
  }
  // Some NFS servers drop the ACL at any chmod.
  if (::stat(path.c_str(), &now) != 0 || (now.st_mode & ACCESSPERMS) != mode)
    ::chmod(path.c_str(), mode);
}

void create_like(const std::string& path, const std::string& of) {
  constexpr mode_t kOwners = S_IRUSR | S_IWUSR;
  struct stat old {};
  const bool replaces = ::stat(of.c_str(), &old) == 0 && S_ISREG(old.st_mode);
  File(path, O_WRONLY | O_CREAT, replaces ? kOwners : DEFFILEMODE).close();
  take_permissions(path, of, kOwners);
}

}  // namespace epocharray::dataflow
