#include "trees/files/point_decoder.h"

#include <gtest/gtest.h>

#include <cmath>
#include <cstring>

namespace epocharray::trees {
namespace {

/// One row: a position, and then a number in a column of that name.
struct OneRow : TableReader {
  OneRow(const std::string& name, double value) : values{1, 2, 3, value} {
    rows = 1;
    columns = {{"position", "<f8", {3}}, {name, "<f8"}};
  }
  void read(const Wanted&, std::uint64_t, std::span<std::byte> into) const override {
    std::memcpy(into.data(), values.data(), into.size());
  }

  std::array<double, 4> values;
};

Point first_point(const PointDecoder& decoder) {
  Point point;
  decoder.read(0, {&point, 1});
  return point;
}

TEST(PointDecoder, TakesTheMassesAndTheBoxByDefault) {
  const auto table = std::make_shared<OneRow>("Masses", 7);
  table->header.box = {10, 20, 30};
  PointDecoder decoder(table);
  EXPECT_EQ(first_point(decoder).mass, 7);
  EXPECT_EQ(decoder.space(), Space({10, 20, 30}));
  decoder.set_space(Space());
  EXPECT_FALSE(decoder.space().periodic());
}

TEST(PointDecoder, AnUnclearOrBadMassIsNanAndSpoilsNoPosition) {
  for (const auto& table :
       {std::make_shared<OneRow>("M200", 7), std::make_shared<OneRow>("mass", -99)}) {
    const Point point = first_point(PointDecoder(table));
    EXPECT_TRUE(std::isnan(point.mass));
    EXPECT_EQ(point.position, (Position{1, 2, 3}));
  }
  EXPECT_EQ(first_point(PointDecoder(std::make_shared<OneRow>("M200", 7), {.mass = "M200"})).mass,
            7);
}

TEST(PointDecoder, AColumnThatOnlyHasTheNameOfVelocitiesOrMassesGivesNan) {
  const auto radial = std::make_shared<OneRow>("velocity", 7);
  const Point point = first_point(PointDecoder(radial));
  EXPECT_EQ(point.position, (Position{1, 2, 3}));
  EXPECT_TRUE(std::isnan(point.velocity[0]));
  EXPECT_THROW(PointDecoder(radial, {.velocity = {"velocity"}}), UsageError);

  const auto text = std::make_shared<OneRow>("mass", 7);
  text->columns[1].type = "|S8";
  EXPECT_TRUE(std::isnan(first_point(PointDecoder(text)).mass));
}

TEST(PointDecoder, ABoxOfUnknownLengthsIsNotTakenForOpenSpace) {
  const auto table = std::make_shared<OneRow>("mass", 1);
  table->header.box_doubt = "its shape is no number";
  EXPECT_THROW(PointDecoder(table).space(), UsageError);
}

}  // namespace
}  // namespace epocharray::trees
