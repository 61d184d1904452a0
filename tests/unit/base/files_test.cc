#include "base/files.h"

#include <gtest/gtest.h>

#include "unit/temporary_folder.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

TEST(Files, AReplacementLeavesNoTemporaryFileWhetherItSucceedsOrFails) {
  const TemporaryFolder folder;
  const fs::path file = folder.path() + "/file", obstacle = folder.path() + "/obstacle";
  for (const char* bytes : {"old", "new"}) replace_file(file, bytes, Durability::synced);
  EXPECT_EQ(read_file(file), "new");
  fs::create_directory(obstacle);
  EXPECT_THROW(replace_file(obstacle, "bytes", Durability::cached), std::system_error);
  EXPECT_EQ(std::ranges::distance(fs::directory_iterator(folder.path())), 2);
}

TEST(Files, NothingIsWrittenThroughALink) {
  const TemporaryFolder folder;
  const fs::path thesis = folder.path() + "/thesis", link = folder.path() + "/link";
  write_file(thesis, "chapter one", Durability::cached);
  fs::create_symlink(thesis, link);
  write_file(link, "bytes", Durability::cached);
  EXPECT_EQ(read_file(thesis), "chapter one");
  EXPECT_EQ(read_file(link), "bytes");
}

}  // namespace
}  // namespace epocharray
