#include "rpc/address.h"

#include <gtest/gtest.h>

namespace coreset {
namespace {

TEST(AddressTest, OnlyPublicNameThatResolvesToLoopbackListensOnEveryInterface) {
  EXPECT_EQ(select_listen_host("relay.example.com", "127.0.1.1"), "0.0.0.0");
  EXPECT_EQ(select_listen_host("relay", "::1"), "::");
  EXPECT_EQ(select_listen_host("relay.example.com", "192.0.2.7"), "192.0.2.7");
  EXPECT_EQ(select_listen_host("localhost", "127.0.0.1"), "127.0.0.1");
  EXPECT_EQ(select_listen_host("127.0.1.1", "127.0.1.1"), "127.0.1.1");
  EXPECT_EQ(select_listen_host("::1", "::1"), "::1");
}

}  // namespace
}  // namespace coreset
