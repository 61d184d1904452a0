! Heat spreads along a rod with cold ends. Kill any worker while it runs: the answer stays the same.
!
!     gfortran $(pkg-config --variable=fortran_module epocharray) heat.f90 \
!         $(pkg-config --libs epocharray) -o heat
!     epocharray run --workers 4 --machines 2 --dir /tmp/rod -- ./heat
module rod
  use epocharray
  implicit none
  integer(c_int64_t), parameter :: cells = 200000, chunk = 8192
  integer, parameter :: steps = 200
  type(c_ptr) :: job
  ! A worker sees its own writes at once, so each step reads one array and writes the other.
  type(c_ptr) :: arrays(0:1)

contains

  ! If a call fails, a body returns that call's status. After an abort, ea_run_phase runs it again.
  integer(c_int) function diffuse(phase, context) result(status) bind(c)
    type(c_ptr), value :: phase, context
    integer, pointer :: step
    integer(c_int64_t) :: begin, end
    call c_f_pointer(context, step)
    status = ea_share_array(phase, arrays(mod(step, 2)), chunk)
    do while (status == ea_ok)
      status = ea_next(phase, begin, end)
      if (status /= ea_ok .or. begin == end) return
      status = diffuse_chunk(step, begin, end)
    end do
  end function

  integer(c_int) function diffuse_chunk(step, begin, end) result(status)
    integer, intent(in) :: step
    integer(c_int64_t), intent(in) :: begin, end
    real(c_double) :: old(begin - 1:end), new(begin:end - 1)
    integer(c_int64_t) :: low, high, cell
    low = max(begin - 1, 0_c_int64_t)
    high = min(end + 1, cells)
    old = 0
    if (step == 1) then
      old(low:high - 1) = [(mod(cell, 1000_c_int64_t), cell = low, high - 1)]
    else
      status = ea_get(arrays(mod(step - 1, 2)), low, high, old(low:high - 1))
      if (status /= ea_ok) return
    end if
    new = (old(begin - 1:end - 2) + 2 * old(begin:end - 1) + old(begin + 1:end)) / 4
    status = ea_put(arrays(mod(step, 2)), begin, end, new)
    if (status /= ea_ok) return
    status = ea_reduce_reals(job, ea_text("hottest"), ea_max, [maxval(new)], 1_c_size_t)
  end function

  subroutine check(status)
    integer(c_int), intent(in) :: status
    integer(c_int) :: ignored
    if (status == ea_ok) return
    ignored = ea_fail(job, ea_text(ea_last_error()))
    stop 1
  end subroutine

end module

program heat
  use, intrinsic :: iso_fortran_env, only: output_unit
  use rod
  implicit none
  integer, target :: step
  real(c_double) :: hottest(1)

  if (ea_join(job) /= ea_ok) error stop ea_last_error()
  call check(ea_create(job, ea_text("even"), cells, 8, ea_text("<f8"), arrays(0)))
  call check(ea_create(job, ea_text("odd"), cells, 8, ea_text("<f8"), arrays(1)))
  do step = 1, steps
    call check(ea_run_phase(job, ea_text("diffuse"), c_funloc(diffuse), c_loc(step)))
    call check(ea_reals(job, ea_text("hottest"), hottest, 1_c_size_t))
    if (ea_rank(job) == 0 .and. mod(step, 10) == 0) then
      print "(a, i0, a, f0.6)", "step ", step, ": the hottest cell has ", hottest(1)
      flush(output_unit)
    end if
  end do
  call ea_close(arrays(0))
  call ea_close(arrays(1))
  if (ea_leave(job) /= ea_ok) error stop ea_last_error()
end program
