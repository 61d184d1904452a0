// What only the C interface does.
#include <epocharray/epocharray.h>

#include "program.h"

namespace epocharray::test {
namespace {

TEST(CCalls, ABodyThatFailsLeavesNoCheckoutBehind) {
  static ea_job* job;
  static ea_array* array;
  ASSERT_EQ(ea_join(&job), EA_OK);
  ASSERT_EQ(ea_create(job, "a", 100, 8, "<u8", &array), EA_OK);
  const ea_phase_body body = [](ea_phase*, void*) {
    if (ea_rank(job) != 0 || !is_first_time("abort")) return EA_OK;
    ea_checkout* checkout = nullptr;
    void* data = nullptr;
    EXPECT_EQ(ea_check_out(array, 0, 1, EA_READ, &checkout, &data), EA_OK);
    EXPECT_EQ(ea_check_out(array, 1, 2, EA_WRITE, &checkout, &data), EA_OK);
    return EA_EPOCH_ABORTED;
  };
  EXPECT_EQ(ea_run_phase(job, "retried", body, nullptr), EA_OK) << ea_last_error();
  const int64_t one = 1;
  EXPECT_EQ(ea_reduce_integers(job, "n", static_cast<ea_reduce>(3), &one, 1), EA_USAGE_ERROR);
  EXPECT_THAT(ea_last_error(), testing::HasSubstr("EA_SUM"));
  ea_close(array);
  EXPECT_EQ(ea_leave(job), EA_OK);
}

TEST(Driven, FailsWithoutACause) {
  ea_job* job = nullptr;
  ASSERT_EQ(ea_join(&job), EA_OK);
  ea_fail(job, nullptr);
}

}  // namespace
}  // namespace epocharray::test
