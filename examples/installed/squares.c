/* Fills an array with squares, and adds them up in place.
 *
 *     cc squares.c $(pkg-config --cflags --libs epocharray) -o squares
 *     epocharray run --workers 4 --dir /tmp/squares -- ./squares
 */
#include <epocharray/epocharray.h>
#include <inttypes.h>
#include <stdio.h>

#define TRY(call)                       \
  do {                                  \
    const ea_status status = (call);    \
    if (status != EA_OK) return status; \
  } while (0)

typedef struct {
  ea_job* job;
  ea_array* squares;
} program;

typedef ea_status (*visitor)(const program* self, uint64_t first, int64_t* values, uint64_t count);

/* Visits this worker's share of the blocks, in place. */
static ea_status for_each_block(ea_phase* phase, const program* self, ea_intent intent,
                                visitor visit) {
  TRY(ea_share_array(phase, self->squares, ea_records_per_block(self->squares)));
  for (;;) {
    uint64_t begin, end;
    TRY(ea_next(phase, &begin, &end));
    if (begin == end) return EA_OK;
    ea_checkout* checkout;
    void* data;
    TRY(ea_check_out(self->squares, begin, end, intent, &checkout, &data));
    const ea_status visited = visit(self, begin, data, end - begin);
    if (visited != EA_OK) {
      ea_cancel(checkout);
      return visited;
    }
    ea_release(checkout);
  }
}

static ea_status fill_block(const program* self, uint64_t first, int64_t* values, uint64_t count) {
  (void)self;
  for (uint64_t i = 0; i < count; ++i) values[i] = (int64_t)((first + i) * (first + i));
  return EA_OK;
}

static ea_status add_block(const program* self, uint64_t first, int64_t* values, uint64_t count) {
  (void)first;
  int64_t sum = 0;
  for (uint64_t i = 0; i < count; ++i) sum += values[i];
  return ea_reduce_integers(self->job, "sum", EA_SUM, &sum, 1);
}

static ea_status fill(ea_phase* phase, void* self) {
  return for_each_block(phase, self, EA_OVERWRITE, fill_block);
}

static ea_status add_up(ea_phase* phase, void* self) {
  return for_each_block(phase, self, EA_READ, add_block);
}

static ea_status run(program* self) {
  TRY(ea_create(self->job, "squares", 1000000, sizeof(int64_t), "<i8", &self->squares));
  TRY(ea_run_phase(self->job, "fill", fill, self));
  TRY(ea_run_phase(self->job, "add up", add_up, self));
  int64_t sum = 0;
  TRY(ea_integers(self->job, "sum", &sum, 1, NULL));
  if (ea_rank(self->job) == 0) printf("the sum is %" PRId64 "\n", sum);
  return EA_OK;
}

int main(void) {
  program self = {NULL, NULL};
  if (ea_join(&self.job) != EA_OK) {
    fprintf(stderr, "%s\n", ea_last_error());
    return 1;
  }
  const ea_status status = run(&self);
  ea_close(self.squares);
  if (status == EA_OK) return ea_leave(self.job) != EA_OK;
  ea_fail(self.job, ea_last_error());
  return 1;
}
