#include "hosts/log_mark.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>

#include "unit/io/temporary_folder.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

// As when its disk is not mounted yet, or the other launcher runs in a container of its own.
TEST(LogMark, OutlastsALauncherThatCannotSeeItsFolder) {
  const TemporaryFolder root;
  const fs::path folder = root.path() + "/member", hidden = root.path() + "/hidden";
  fs::create_directory(folder);
  LogMark(folder).write({3, 4});
  fs::rename(folder, hidden);
  const LogMark another(root.path());
  fs::rename(hidden, folder);
  LogMark mark(folder);
  EXPECT_EQ(mark.read(), LogMark::Written(3, 4));
  mark.erase();
  EXPECT_EQ(mark.read(), std::nullopt);
}

TEST(LogMark, AFileThatCannotBeWrittenIsRemovedAndTheLauncherStillRemembers) {
  const TemporaryFolder folder;
  LogMark mark(folder.path());
  mark.write({3, 4});

  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit no_room{0, usual.rlim_max};
  const auto usual_handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &no_room);
  mark.write({3, 5});
  setrlimit(RLIMIT_FSIZE, &usual);
  std::signal(SIGXFSZ, usual_handler);

  EXPECT_EQ(mark.read(), LogMark::Written(3, 5));
  EXPECT_EQ(LogMark(folder.path()).read(), std::nullopt);
}

}  // namespace
}  // namespace epocharray
