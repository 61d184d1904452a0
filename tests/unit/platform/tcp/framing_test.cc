#include "platform/tcp/framing.h"

#include <gmock/gmock.h>

#include "platform/tcp/send_queue.h"
#include "unit/platform/tcp/read_frames.h"

namespace epocharray::tcp {
namespace {

using testing::ElementsAre;

/// Takes at most `limit` bytes out of the queue.
std::string drain(SendQueue& queue, size_t limit = SIZE_MAX) {
  std::string stream;
  while (!queue.empty() && stream.size() < limit) {
    queue.begin_batch();
    const iovec part = queue.signed_batch({}).front();
    const size_t bytes = std::min(part.iov_len, limit - stream.size());
    stream.append(static_cast<const char*>(part.iov_base), bytes);
    queue.mark_sent(bytes);
  }
  return stream;
}

TEST(FramingTest, FramesComeOutAsTheyWentInHoweverTheStreamIsCut) {
  SendQueue queue;
  queue.push(FrameKind::request, 1, {"head", Buffer::of("payload")});
  queue.push(FrameKind::reply, 2, {"", Buffer::of("p")});
  queue.push(FrameKind::failure, 3, {"h"});
  queue.push(FrameKind::reply, 4, {});
  const std::string stream = drain(queue);
  for (size_t bytes = 1; bytes <= stream.size(); ++bytes) {
    ASSERT_THAT(read_frames(stream, bytes), ElementsAre("1/head/payload", "2//p", "3/h/", "4//"));
  }
}

TEST(FramingTest, EveryFlippedBitOfAFrameIsCaught) {
  SendQueue queue;
  queue.push(FrameKind::request, 1, {"head", Buffer::of("payload")});
  const std::string stream = drain(queue);
  for (size_t bit = 0; bit < 8 * stream.size(); ++bit) {
    std::string damaged = stream;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    ASSERT_THAT(read_frames(damaged, 7), ElementsAre(testing::ContainsRegex("garbage|forged")));
  }
}

TEST(FramingTest, ARunIsPlacedWholeBeforeItsFirstPayloadArrives) {
  SendQueue queue;
  for (const char* payload : {"one", "two", "three"}) {
    queue.push(FrameKind::request, 1, {"head", Buffer::of(payload)});
  }
  const std::string stream = drain(queue);
  ASSERT_TRUE(stream.ends_with("onetwothree"));
  FrameReader reader;
  EXPECT_EQ(reader.consume(std::as_bytes(std::span(stream))).size(), 11);
  EXPECT_EQ(reader.unplaced_bytes(), 11);
  while (reader.unplaced() != nullptr) reader.receive_payload_into(Buffer::of("........"));
  std::vector<size_t> sizes;
  reader.for_each_space([&](std::span<std::byte> space) { sizes.push_back(space.size()); });
  EXPECT_THAT(sizes, ElementsAre(3, 3, 5));
}

TEST(FramingTest, NoFlippedBitOfARunReachesACaller) {
  SendQueue queue;
  queue.push(FrameKind::request, 1, {"a", Buffer::of("first")});
  queue.push(FrameKind::request, 2, {"b", Buffer::of("second")});
  const std::string stream = drain(queue);
  for (size_t bit = 0; bit < 8 * stream.size(); ++bit) {
    std::string damaged = stream;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    std::vector<std::string> frames = read_frames(damaged, 7);
    ASSERT_THAT(frames.back(), testing::ContainsRegex("garbage|forged"));
    frames.pop_back();
    const bool is_in_last_payload = bit / 8 >= stream.rfind("second");
    ASSERT_EQ(frames, std::vector<std::string>(is_in_last_payload ? 1 : 0, "1/a/first"));
  }
}

TEST(FramingTest, ARunHasABoundedLengthAndNoFrameWithoutAPayload) {
  const auto heads_of_run = [](size_t frames, const Packet& packet) {
    EncodedHeader header = encode_header(FrameKind::request, 1, packet);
    continue_run(header);
    std::string stream;
    for (size_t position = 0; position < frames; ++position) {
      stream += signed_frame(header, packet, {}, position).substr(0, header.size());
    }
    return read_frames(stream, 100);
  };
  const auto refused = ElementsAre(testing::HasSubstr("absurd"));
  EXPECT_THAT(heads_of_run(kMaxRunFrames, {"", Buffer::of("x")}), ElementsAre());
  EXPECT_THAT(heads_of_run(kMaxRunFrames + 1, {"", Buffer::of("x")}), refused);
  EXPECT_THAT(heads_of_run(1, {}), refused);
}

TEST(FramingTest, AFrameIsGoodOnlyUnderItsKeyAndInItsPlace) {
  const Packet packet{"head", Buffer::of("payload")};
  const auto frame = [&](uint64_t position, const FrameSigner& signer = {}) {
    return signed_frame(encode_header(FrameKind::reply, 1, packet), packet, signer, position);
  };
  const auto refused = testing::HasSubstr("forged");
  const std::string good = "1/head/payload";
  EXPECT_THAT(read_frames(frame(0) + frame(1), 7), ElementsAre(good, good));
  EXPECT_THAT(read_frames(frame(0) + frame(0), 7), ElementsAre(good, refused));
  EXPECT_THAT(read_frames(frame(0) + frame(2), 7), ElementsAre(good, refused));
  EXPECT_THAT(read_frames(frame(0, {.key = {1}}), 7), ElementsAre(refused));
}

TEST(FramingTest, ATagIsAesGmacWhateverWasSignedBefore) {
  // Test case 13 of the specification of GCM: a key and a nonce of zeros, and no data.
  const auto expected =
      std::bit_cast<Tag>(std::array<uint8_t, 16>{0x53, 0x0f, 0x8a, 0xfb, 0xc7, 0x45, 0x36, 0xb9,
                                                 0xa9, 0x63, 0xb4, 0xf1, 0xc4, 0xcb, 0x73, 0x8b});
  const FrameSigner zeros;
  const FrameSigner other{.key = {1}};
  for (const FrameSigner* before : {&zeros, &other, &zeros}) {
    EXPECT_NE(before->payload_tag(7, expected), expected);
    EXPECT_EQ(zeros.head_tag(0, {}, {}), expected);
  }
  EXPECT_NE(other.head_tag(0, {}, {}), expected);
}

TEST(FramingTest, OnlyAFrameThatHasNotBegunCanBeWithdrawn) {
  SendQueue queue;
  const auto begun = queue.push(FrameKind::request, 1, {"a"});
  const auto waiting = queue.push(FrameKind::request, 2, {"b"});
  queue.push(FrameKind::request, 3, {"c"});
  queue.begin_batch(1);
  const std::string start = drain(queue, 1);
  queue.withdraw(begun);
  queue.withdraw(waiting);
  EXPECT_THAT(read_frames(start + drain(queue), 1000), ElementsAre("1/a/", "3/c/"));
}

}  // namespace
}  // namespace epocharray::tcp
