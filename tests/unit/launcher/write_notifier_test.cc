#include "launcher/write_notifier.h"

#include <gtest/gtest.h>

#include <fstream>
#include <future>

#include "unit/temporary_folder.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;

TEST(WriteNotifier, ACallThatHangsHoldsUpNoOther) {
  const TemporaryFolder folder;
  std::promise<void> first_hangs, second_is_done;
  std::future_status wait_of_first{};
  std::optional<WriteNotifier> notifier;
  try {
    notifier.emplace(
        [&](WriteNotifier::Inode, const std::string& name) {
          if (name != "first") return;
          first_hangs.set_value();
          wait_of_first = second_is_done.get_future().wait_for(30s);
        },
        [](WriteNotifier::Inode) {});
  } catch (const std::system_error& error) {
    GTEST_SKIP() << error.what();
  }
  notifier->watch([&] {
    const std::jthread first([&] { std::ofstream(folder.path() + "/first") << 1; });
    first_hangs.get_future().wait();
    std::ofstream(folder.path() + "/second") << 2;
    second_is_done.set_value();
    return 0;
  });
  notifier.reset();
  EXPECT_EQ(wait_of_first, std::future_status::ready);
}

}  // namespace
}  // namespace epocharray
