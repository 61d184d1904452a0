/* epocharray for C, and through epocharray.f90 for Fortran. Each call is that of the same name in
 * job.hpp, array.hpp or reductions.hpp, where its meaning and its thread safety are described.
 *
 * Ranges are [begin, end), and count records from 0. A call that fails leaves its outputs alone. */
#ifndef EPOCHARRAY_EPOCHARRAY_H
#define EPOCHARRAY_EPOCHARRAY_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* See errors.hpp. */
typedef enum ea_status {
  EA_OK = 0,
  EA_OVERLAP,
  EA_EPOCH_ABORTED,
  EA_FENCED,
  EA_CACHE_EXHAUSTED,
  EA_OUT_OF_DISK,
  EA_DATA_UNAVAILABLE,
  EA_USAGE_ERROR,
  EA_JOB_FAILED,
  EA_SYSTEM_ERROR /* Out of memory, say. */
} ea_status;

/* The message of this thread's latest failure. It is valid until the thread's next failure. */
const char* ea_last_error(void);
/* Sets that message and returns EA_JOB_FAILED. A phase's body fails with `return ea_error("why")`.
 * */
ea_status ea_error(const char* message);

typedef struct ea_job ea_job;
typedef struct ea_array ea_array;
typedef struct ea_phase ea_phase;
typedef struct ea_checkout ea_checkout;
typedef struct ea_accumulator ea_accumulator;
typedef struct ea_reductions ea_reductions;

/* ---- The job */

ea_status ea_join(ea_job** job);
/* All three free the job, whatever they return. First close its arrays and release its checkouts.
 * ea_leave fails the job if there are writes that no sync has saved. */
ea_status ea_leave(ea_job* job);
ea_status ea_leave_without_saving(ea_job* job);
ea_status ea_fail(ea_job* job, const char* cause);

int ea_rank(const ea_job* job);
int ea_size(const ea_job* job);
int ea_threads(const ea_job* job);
uint64_t ea_epoch(const ea_job* job);
uint64_t ea_generation(const ea_job* job);

/* Declares an outside input on which all workers, and any resume, must agree: see Job::parameter.
 */
ea_status ea_parameter(ea_job* job, const char* name, const char* value);

/* ---- Phases, or explicit syncs */

/* As soon as a call inside a body fails, the body must release its read checkouts, and return that
 * call's status. It need not wait for its threads: their changes then return EA_EPOCH_ABORTED.
 *
 * All write checkouts are then cancelled, but their memory stays valid until they are ended. A read
 * checkout lasts until it is released, and takes up its block of the cache for that long. Later
 * syncs don't wait for it. */
typedef ea_status (*ea_phase_body)(ea_phase* phase, void* context);
ea_status ea_run_phase(ea_job* job, const char* name, ea_phase_body body, void* context);

/* Collective. These run a parallel loop on all of this worker's threads: over the items 0 to
 * count - 1, or over an array in chunks of `records` records. If `records` is 0, the library
 * chooses large chunks. `body` gets one item or chunk at a time, and needs no handles. If it
 * returns another status than EA_OK, the loop ends with that status, and the phase fails. */
typedef ea_status (*ea_item_body)(uint64_t begin, uint64_t end, void* context);
ea_status ea_for_each(ea_phase* phase, uint64_t count, ea_item_body body, void* context);
ea_status ea_for_each_chunk(ea_phase* phase, const ea_array* array, uint64_t records,
                            ea_item_body body, void* context);
/* Inside such a body: which of the ea_threads threads is running it, counted from 0. */
int ea_thread_index(void);

/* Collective. These begin the same two loops, for a body that asks for its items with ea_next. */
ea_status ea_share_items(ea_phase* phase, uint64_t count);
ea_status ea_share_array(ea_phase* phase, const ea_array* array, uint64_t records);
/* Says that the previous item is done, and gives this worker's next item or chunk, or an empty
 * range if none is left. On any thread but the body's it fails, and so does the phase. */
ea_status ea_next(ea_phase* phase, uint64_t* begin, uint64_t* end);
/* A body that stops asking before the loop's end must say so, or its phase fails. */
ea_status ea_skip_remaining_items(ea_phase* phase);

ea_status ea_sync(ea_job* job);
ea_status ea_recover(ea_job* job);

/* ---- Arrays */

/* Opens the array, or creates it if it does not exist. `type` is as in ArrayInfo, and may be null.
 * */
ea_status ea_create(ea_job* job, const char* name, uint64_t records, uint32_t record_bytes,
                    const char* type, ea_array** array);
ea_status ea_open(ea_job* job, const char* name, ea_array** array);
/* A handle through which the program's own threads write in the running attempt: see `on` in
 * accumulator.hpp. Call it in the body, or on the thread that calls ea_sync. Close the handle once
 * those threads are done with it. */
ea_status ea_on(ea_job* job, const ea_array* array, ea_array** handle);
/* Frees the handle only. */
void ea_close(ea_array* array);

uint64_t ea_records(const ea_array* array);
uint32_t ea_record_bytes(const ea_array* array);
/* 0 if the array has been dropped. */
uint64_t ea_records_per_block(const ea_array* array);

ea_status ea_get(const ea_array* array, uint64_t begin, uint64_t end, void* into);
ea_status ea_put(const ea_array* array, uint64_t begin, uint64_t end, const void* from);
/* RawArray::gather, with `count` indices. (ea_gather is the reduction.) */
ea_status ea_gather_records(const ea_array* array, const uint64_t* indices, size_t count,
                            void* into);
/* `records` holds one record for each of the `count` indices. */
ea_status ea_scatter(const ea_array* array, const uint64_t* indices, size_t count,
                     const void* records);

typedef enum ea_intent { EA_READ, EA_WRITE, EA_OVERWRITE } ea_intent;
/* The range must lie within one block. `*data` is valid until the checkout ends. With EA_READ it
 * must not be written. */
ea_status ea_check_out(const ea_array* array, uint64_t begin, uint64_t end, ea_intent intent,
                       ea_checkout** checkout, void** data);
/* Either one ends the checkout, and frees it. A write counts only if it is released. */
void ea_release(ea_checkout* checkout);
void ea_cancel(ea_checkout* checkout);

ea_status ea_prefetch(const ea_array* array, uint64_t begin, uint64_t end, ea_intent intent);
ea_status ea_discard(const ea_array* array, uint64_t begin, uint64_t end);
ea_status ea_resize(const ea_array* array, uint64_t records);
ea_status ea_drop(const ea_array* array);

/* ---- Reductions and attributes */

typedef enum ea_reduce { EA_SUM, EA_MIN, EA_MAX } ea_reduce;
ea_status ea_reduce_integers(ea_job* job, const char* name, ea_reduce how, const int64_t* values,
                             size_t count);
ea_status ea_reduce_reals(ea_job* job, const char* name, ea_reduce how, const double* values,
                          size_t count);
ea_status ea_gather(ea_job* job, const char* name, uint64_t key, const void* bytes, size_t count);
ea_status ea_set_attribute(ea_job* job, const char* name, const char* value);

/* The same for the program's own threads. Get the handle as with ea_on. */
ea_status ea_open_reductions(ea_job* job, ea_reductions** handle);
ea_status ea_reduce_integers_on(const ea_reductions* handle, const char* name, ea_reduce how,
                                const int64_t* values, size_t count);
ea_status ea_reduce_reals_on(const ea_reductions* handle, const char* name, ea_reduce how,
                             const double* values, size_t count);
ea_status ea_gather_on(const ea_reductions* handle, const char* name, uint64_t key,
                       const void* bytes, size_t count);
ea_status ea_set_attribute_on(const ea_reductions* handle, const char* name, const char* value);
void ea_close_reductions(ea_reductions* handle);

/* These read the results of the latest phase or sync. Each fills in up to `room` elements. Unless
 * `count` is null, it sets `*count` to the number of elements that the result has. */
ea_status ea_integers(const ea_job* job, const char* name, int64_t* values, size_t room,
                      size_t* count);
ea_status ea_reals(const ea_job* job, const char* name, double* values, size_t room, size_t* count);
ea_status ea_gathered(const ea_job* job, const char* name, void* bytes, size_t room, size_t* count);
/* The same for an attribute's characters. No terminating zero is added. */
ea_status ea_attribute(const ea_job* job, const char* name, char* value, size_t room,
                       size_t* count);

/* ---- Sums, minima and maxima into an array: see accumulator.hpp */

/* Collective. The array's type must name the type of its numbers, as "<f8" or "(3,)<f4" do. */
ea_status ea_accumulate(ea_job* job, const ea_array* array, ea_reduce how,
                        ea_accumulator** accumulator);
/* `values` has one record for each of the `count` indices. */
ea_status ea_add(const ea_accumulator* accumulator, const uint64_t* indices, size_t count,
                 const void* values);
/* Frees the handle only. What was added still counts. */
void ea_close_accumulator(ea_accumulator* accumulator);

#ifdef __cplusplus
}
#endif
#endif
