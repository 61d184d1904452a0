#include "launcher/hosts/host_list.h"

#include <gmock/gmock.h>

#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

using testing::ElementsAre;

TEST(HostList, ExpandsSlurmsNotation) {
  EXPECT_THAT(expand_hosts("a,n[08-10,7],10.0.0.1"),
              ElementsAre("a", "n08", "n09", "n10", "n7", "10.0.0.1"));
  EXPECT_THAT(expand_hosts("r[1-2]n[1,3].x"), ElementsAre("r1n1.x", "r1n3.x", "r2n1.x", "r2n3.x"));
}

TEST(HostList, RefusesNonsense) {
  for (const char* text : {"", "a,,b", "a,a", "n[3-1]", "n[1", "n[]", "n[a-b]", "../x", "a b", "-x",
                           "n[0-4000000000]"}) {
    EXPECT_THROW(expand_hosts(text), UsageError) << text;
  }
}

TEST(HostList, FindsThisHostOnlyIfThereIsNoDoubt) {
  EXPECT_EQ(find_own_host({"192.0.2.1", "127.0.0.1"}), "127.0.0.1");
  EXPECT_THROW(find_own_host({"192.0.2.1"}), UsageError);
  EXPECT_THROW(find_own_host({"127.0.0.1", "127.0.0.2"}), UsageError);
}

TEST(Url, NeedsASchemeAHostAndAPort) {
  EXPECT_EQ(Url::parse("https://[fd00::1]:2379").host, "fd00::1");
  EXPECT_EQ(Url::parse("https://[fd00::1]:2379").text(), "https://[fd00::1]:2379");
  EXPECT_EQ(Url::parse("http://a.b:2379/").text(), "http://a.b:2379");
  for (const char* text : {"a:1", "https://a", "https://:1", "https://a:", "https://a:70000"}) {
    EXPECT_THROW(Url::parse(text), UsageError) << text;
  }
}

}  // namespace
}  // namespace epocharray
