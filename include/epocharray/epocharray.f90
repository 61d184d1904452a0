! The calls of epocharray.h, for Fortran 2018. Compile this file with your program, since a compiled
! module suits only the compiler that made it.
!
! Ranges are as in C: [begin, end), from 0. Pass every string through ea_text.
module epocharray
  use, intrinsic :: iso_c_binding
  implicit none

  enum, bind(c)
    enumerator :: ea_ok, ea_overlap, ea_epoch_aborted, ea_fenced, ea_cache_exhausted, &
                  ea_out_of_disk, ea_data_unavailable, ea_usage_error, ea_job_failed, &
                  ea_system_error
  end enum
  enum, bind(c)
    enumerator :: ea_read, ea_write, ea_overwrite
  end enum
  enum, bind(c)
    enumerator :: ea_sum, ea_min, ea_max
  end enum

  interface
    integer(c_int) function ea_error(message) bind(c)
      import
      character(kind=c_char), intent(in) :: message(*)
    end function
    integer(c_int) function ea_join(job) bind(c)
      import
      type(c_ptr), intent(out) :: job
    end function
    integer(c_int) function ea_leave(job) bind(c)
      import
      type(c_ptr), value :: job
    end function
    integer(c_int) function ea_leave_without_saving(job) bind(c)
      import
      type(c_ptr), value :: job
    end function
    integer(c_int) function ea_fail(job, cause) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: cause(*)
    end function
    integer(c_int) function ea_rank(job) bind(c)
      import
      type(c_ptr), value :: job
    end function
    integer(c_int) function ea_size(job) bind(c)
      import
      type(c_ptr), value :: job
    end function
    integer(c_int) function ea_threads(job) bind(c)
      import
      type(c_ptr), value :: job
    end function
    integer(c_int64_t) function ea_epoch(job) bind(c)
      import
      type(c_ptr), value :: job
    end function
    integer(c_int64_t) function ea_generation(job) bind(c)
      import
      type(c_ptr), value :: job
    end function
    integer(c_int) function ea_run_phase(job, name, body, context) bind(c)
      import
      type(c_ptr), value :: job, context
      character(kind=c_char), intent(in) :: name(*)
      type(c_funptr), value :: body
    end function
    ! `body` is a recursive bind(c) function of `begin`, `end` and `context`, all by value.
    integer(c_int) function ea_for_each(phase, count, body, context) bind(c)
      import
      type(c_ptr), value :: phase, context
      integer(c_int64_t), value :: count
      type(c_funptr), value :: body
    end function
    integer(c_int) function ea_for_each_chunk(phase, array, records, body, context) bind(c)
      import
      type(c_ptr), value :: phase, array, context
      integer(c_int64_t), value :: records
      type(c_funptr), value :: body
    end function
    integer(c_int) function ea_thread_index() bind(c)
      import
    end function
    integer(c_int) function ea_share_items(phase, count) bind(c)
      import
      type(c_ptr), value :: phase
      integer(c_int64_t), value :: count
    end function
    integer(c_int) function ea_share_array(phase, array, records) bind(c)
      import
      type(c_ptr), value :: phase, array
      integer(c_int64_t), value :: records
    end function
    integer(c_int) function ea_next(phase, begin, end) bind(c)
      import
      type(c_ptr), value :: phase
      integer(c_int64_t), intent(out) :: begin, end
    end function
    integer(c_int) function ea_skip_remaining_items(phase) bind(c)
      import
      type(c_ptr), value :: phase
    end function
    integer(c_int) function ea_sync(job) bind(c)
      import
      type(c_ptr), value :: job
    end function
    integer(c_int) function ea_recover(job) bind(c)
      import
      type(c_ptr), value :: job
    end function
    integer(c_int) function ea_create(job, name, records, record_bytes, type, array) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: name(*), type(*)
      integer(c_int64_t), value :: records
      integer(c_int32_t), value :: record_bytes
      type(c_ptr), intent(out) :: array
    end function
    integer(c_int) function ea_open(job, name, array) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: name(*)
      type(c_ptr), intent(out) :: array
    end function
    integer(c_int) function ea_on(job, array, handle) bind(c)
      import
      type(c_ptr), value :: job, array
      type(c_ptr), intent(out) :: handle
    end function
    subroutine ea_close(array) bind(c)
      import
      type(c_ptr), value :: array
    end subroutine
    integer(c_int64_t) function ea_records(array) bind(c)
      import
      type(c_ptr), value :: array
    end function
    integer(c_int32_t) function ea_record_bytes(array) bind(c)
      import
      type(c_ptr), value :: array
    end function
    integer(c_int64_t) function ea_records_per_block(array) bind(c)
      import
      type(c_ptr), value :: array
    end function
    integer(c_int) function ea_get(array, begin, end, into) bind(c)
      import
      type(c_ptr), value :: array
      integer(c_int64_t), value :: begin, end
      type(*), intent(inout) :: into(*)
    end function
    integer(c_int) function ea_put(array, begin, end, from) bind(c)
      import
      type(c_ptr), value :: array
      integer(c_int64_t), value :: begin, end
      type(*), intent(in) :: from(*)
    end function
    integer(c_int) function ea_gather_records(array, indices, count, into) bind(c)
      import
      type(c_ptr), value :: array
      integer(c_int64_t), intent(in) :: indices(*)
      integer(c_size_t), value :: count
      type(*), intent(inout) :: into(*)
    end function
    integer(c_int) function ea_scatter(array, indices, count, records) bind(c)
      import
      type(c_ptr), value :: array
      integer(c_int64_t), intent(in) :: indices(*)
      integer(c_size_t), value :: count
      type(*), intent(in) :: records(*)
    end function
    integer(c_int) function ea_check_out(array, begin, end, intent, checkout, data) bind(c)
      import
      type(c_ptr), value :: array
      integer(c_int64_t), value :: begin, end
      integer(c_int), value :: intent
      type(c_ptr), intent(out) :: checkout, data
    end function
    subroutine ea_release(checkout) bind(c)
      import
      type(c_ptr), value :: checkout
    end subroutine
    subroutine ea_cancel(checkout) bind(c)
      import
      type(c_ptr), value :: checkout
    end subroutine
    integer(c_int) function ea_prefetch(array, begin, end, intent) bind(c)
      import
      type(c_ptr), value :: array
      integer(c_int64_t), value :: begin, end
      integer(c_int), value :: intent
    end function
    integer(c_int) function ea_discard(array, begin, end) bind(c)
      import
      type(c_ptr), value :: array
      integer(c_int64_t), value :: begin, end
    end function
    integer(c_int) function ea_resize(array, records) bind(c)
      import
      type(c_ptr), value :: array
      integer(c_int64_t), value :: records
    end function
    integer(c_int) function ea_drop(array) bind(c)
      import
      type(c_ptr), value :: array
    end function
    integer(c_int) function ea_reduce_integers(job, name, how, values, count) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: how
      integer(c_int64_t), intent(in) :: values(*)
      integer(c_size_t), value :: count
    end function
    integer(c_int) function ea_reduce_reals(job, name, how, values, count) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: how
      real(c_double), intent(in) :: values(*)
      integer(c_size_t), value :: count
    end function
    integer(c_int) function ea_gather(job, name, key, bytes, count) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), value :: key
      type(*), intent(in) :: bytes(*)
      integer(c_size_t), value :: count
    end function
    integer(c_int) function ea_accumulate(job, array, how, accumulator) bind(c)
      import
      type(c_ptr), value :: job, array
      integer(c_int), value :: how
      type(c_ptr), intent(out) :: accumulator
    end function
    integer(c_int) function ea_add(accumulator, indices, count, values) bind(c)
      import
      type(c_ptr), value :: accumulator
      integer(c_int64_t), intent(in) :: indices(*)
      integer(c_size_t), value :: count
      type(*), intent(in) :: values(*)
    end function
    subroutine ea_close_accumulator(accumulator) bind(c)
      import
      type(c_ptr), value :: accumulator
    end subroutine
    integer(c_int) function ea_parameter(job, name, value) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: name(*), value(*)
    end function
    integer(c_int) function ea_set_attribute(job, name, value) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: name(*), value(*)
    end function
    integer(c_int) function ea_open_reductions(job, handle) bind(c)
      import
      type(c_ptr), value :: job
      type(c_ptr), intent(out) :: handle
    end function
    integer(c_int) function ea_reduce_integers_on(handle, name, how, values, count) bind(c)
      import
      type(c_ptr), value :: handle
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: how
      integer(c_int64_t), intent(in) :: values(*)
      integer(c_size_t), value :: count
    end function
    integer(c_int) function ea_reduce_reals_on(handle, name, how, values, count) bind(c)
      import
      type(c_ptr), value :: handle
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: how
      real(c_double), intent(in) :: values(*)
      integer(c_size_t), value :: count
    end function
    integer(c_int) function ea_gather_on(handle, name, key, bytes, count) bind(c)
      import
      type(c_ptr), value :: handle
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), value :: key
      type(*), intent(in) :: bytes(*)
      integer(c_size_t), value :: count
    end function
    integer(c_int) function ea_set_attribute_on(handle, name, value) bind(c)
      import
      type(c_ptr), value :: handle
      character(kind=c_char), intent(in) :: name(*), value(*)
    end function
    subroutine ea_close_reductions(handle) bind(c)
      import
      type(c_ptr), value :: handle
    end subroutine
    integer(c_int) function ea_integers(job, name, values, room, count) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), intent(inout) :: values(*)
      integer(c_size_t), value :: room
      integer(c_size_t), intent(out), optional :: count
    end function
    integer(c_int) function ea_reals(job, name, values, room, count) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: name(*)
      real(c_double), intent(inout) :: values(*)
      integer(c_size_t), value :: room
      integer(c_size_t), intent(out), optional :: count
    end function
    integer(c_int) function ea_gathered(job, name, bytes, room, count) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: name(*)
      type(*), intent(inout) :: bytes(*)
      integer(c_size_t), value :: room
      integer(c_size_t), intent(out), optional :: count
    end function
    integer(c_int) function ea_attribute(job, name, value, room, count) bind(c)
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: name(*)
      character(kind=c_char), intent(inout) :: value(*)
      integer(c_size_t), value :: room
      integer(c_size_t), intent(out), optional :: count
    end function
  end interface

contains

  pure function ea_text(string)
    character(*), intent(in) :: string
    character(kind=c_char, len=len_trim(string) + 1) :: ea_text
    ea_text = trim(string) // c_null_char
  end function

  function ea_last_error() result(message)
    character(:), allocatable :: message
    character(kind=c_char), pointer :: characters(:)
    interface
      type(c_ptr) function last_error() bind(c, name="ea_last_error")
        import
      end function
      integer(c_size_t) function strlen(string) bind(c)
        import
        type(c_ptr), value :: string
      end function
    end interface
    call c_f_pointer(last_error(), characters, [strlen(last_error())])
    allocate(character(size(characters)) :: message)
    message = transfer(characters, message)
  end function

end module
