#include "dataflow/tables/units.h"

#include <gtest/gtest.h>

namespace epocharray::dataflow {
namespace {

TEST(Units, TheSpellingsOfFitsCdsAndAstropyAgree) {
  for (const char* text : {"km/s", "km / s", "km s-1", "km.s-1", "km s**-1", "km s^(-1)", "KM/S",
                           "km*s^{-1}", "1000 m/s", "10**3 m/s", "10+3m/s", "1e5 cm/s"}) {
    EXPECT_NEAR(conversion_factor(text, "m/s").value_or(0), 1000, 1e-9) << text;
  }
  EXPECT_NEAR(*conversion_factor("h^-1 Mpc", "kpc/h"), 1000, 1e-9);
  EXPECT_NEAR(*conversion_factor("10**10 solMass", "Msun"), 1e10, 1e-3);
  EXPECT_DOUBLE_EQ(*conversion_factor("h", "Degrees"), 15);
}

TEST(Units, WhatIsUnknownOrAmbiguousConvertsToNothingElse) {
  for (const char* text : {"", "Mpc/h", "ckpc", "mpc", "pix", "deg", "km/s", "log(pc)", "pc^",
                           "pc^(1", "pc s/s s", "0 pc", "pc^999999999999", "/", "pc/"}) {
    EXPECT_FALSE(conversion_factor(text, "kpc")) << text;
    EXPECT_EQ(conversion_factor(text, text), 1) << text;
  }
}

TEST(Units, ALogarithmIsKnownWhereverItsWordStands) {
  for (const char* text : {"dex(solMass)", "log10(Msun/h)", "Msun (log)", "[Msun]", "ABmag"}) {
    EXPECT_TRUE(is_logarithmic(text)) << text;
  }
  for (const char* text : {"", "solMass", "1e10 Msun/h", "kilogram", "Mpc"}) {
    EXPECT_FALSE(is_logarithmic(text)) << text;
  }
}

}  // namespace
}  // namespace epocharray::dataflow
