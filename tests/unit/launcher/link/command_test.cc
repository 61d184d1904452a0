#include "launcher/link/command.h"

#include <gtest/gtest.h>

#include <fstream>

#include "unit/temporary_folder.h"

namespace epocharray {
namespace {

bool is_held_to_working_folder(const std::string& word) {
  JobOptions options{.is_on_several_hosts = true};
  options.program = options.command = {"epocharray", "nbody", "/data/in.npy", word};
  return describe_inputs(options, "a").files.contains("PWD");
}

TEST(Inputs, OnlyARelativePathHoldsOurOwnCommandToItsWorkingFolder) {
  for (const char* word : {"out.h5", "--output=runs/1.e-3.h5"}) {
    EXPECT_TRUE(is_held_to_working_folder(word)) << word;
  }
  for (const char* word : {"/data/out.h5", "0.5", "1.e-3", "--dt=2.E5"}) {
    EXPECT_FALSE(is_held_to_working_folder(word)) << word;
  }
}

TEST(Inputs, EachLargeLocalFileIsReadWhole) {
  const TemporaryFolder folder;
  JobOptions options{.program = {"true"}, .folder = folder.path()};
  for (const char* name : {"a", "b", "c"}) {
    const std::filesystem::path file = folder.path() + "/" + name;
    std::ofstream(file).close();
    std::filesystem::resize_file(file, 100 << 20);
    options.program.push_back(file);
  }
  const Inputs read = describe_inputs(options, "host");
  EXPECT_EQ(read.contents.size(), 3);
  EXPECT_TRUE(read.stamps.empty());
}

}  // namespace
}  // namespace epocharray
