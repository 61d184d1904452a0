! An attempt is aborted before each of its calls in turn, and makes the rest during the retry.
module trial
  use epocharray
  implicit none
  integer, parameter :: calls = 6
  integer(c_size_t), parameter :: single = 1
  integer(c_int64_t), parameter :: one(1) = 1, records = 3
  type attempt
    type(c_ptr) :: phase, words, sums, reductions
    integer(c_int64_t) :: first
  end type
  type(c_ptr) :: job, words, sums
  type(attempt) :: old
  integer :: cut
  logical :: has_aborted
contains
  subroutine must(status)
    integer(c_int), intent(in) :: status
    if (status /= ea_ok) error stop ea_last_error()
  end subroutine

  integer(c_int) function make_call(mine, turn) result(status)
    type(attempt), intent(in) :: mine
    integer, intent(in) :: turn
    type(c_ptr) :: checkout, data
    integer(c_int64_t), pointer :: word
    integer(c_int64_t) :: begin, end
    select case (mod(turn + 2 * cut, calls))
    case (0)
      status = ea_put(mine%words, mine%first, mine%first + 1, one)
    case (1)
      status = ea_scatter(mine%words, [mine%first + 1], single, one)
    case (2)
      status = ea_check_out(mine%words, mine%first + 2, mine%first + 3, ea_write, checkout, data)
      if (status /= ea_ok) return
      call c_f_pointer(data, word)
      word = word + 1
      call ea_release(checkout)
    case (3)
      status = ea_add(mine%sums, [mine%first], single, one)
    case (4)
      status = ea_reduce_integers_on(mine%reductions, ea_text("n"), ea_sum, one, single)
    case default
      status = ea_next(mine%phase, begin, end)
    end select
  end function

  integer(c_int) function body(phase, context) bind(c)
    type(c_ptr), value :: phase, context
    type(attempt) :: mine
    integer :: turn
    mine%phase = phase
    mine%first = (2 * cut + merge(1, 0, has_aborted)) * records
    call must(ea_on(job, words, mine%words))
    call must(ea_accumulate(job, sums, ea_sum, mine%sums))
    call must(ea_open_reductions(job, mine%reductions))
    call must(ea_share_items(phase, 0_c_int64_t))
    do turn = 0, merge(calls, cut, has_aborted) - 1
      call must(make_call(mine, turn))
      if (turn < cut) cycle
      if (make_call(old, turn) /= ea_epoch_aborted) error stop "an old call was not refused"
    end do
    body = merge(ea_ok, ea_epoch_aborted, has_aborted)
    old = mine
    has_aborted = .true.
  end function

  integer(c_int) function check(phase, context) bind(c)
    type(c_ptr), value :: phase, context
    integer(c_int64_t) :: found(2 * records), total(1)
    call must(ea_integers(job, ea_text("n"), total, single))
    call must(ea_get(words, 2 * cut * records, 2 * (cut + 1) * records, found))
    if (total(1) /= 1 .or. any(found /= [0, 0, 0, 1, 1, 1])) error stop "wrong words"
    call must(ea_get(sums, 2 * cut * records, 2 * (cut + 1) * records, found))
    if (any(found /= [0, 0, 0, 1, 0, 0])) error stop "wrong sums"
    check = ea_ok
  end function
end module

use trial
call must(ea_join(job))
call must(ea_create(job, ea_text("words"), 2 * (calls + 1) * records, 8, ea_text("<i8"), words))
call must(ea_create(job, ea_text("sums"), 2 * (calls + 1) * records, 8, ea_text("<i8"), sums))
do cut = 0, calls
  has_aborted = .false.
  call must(ea_run_phase(job, ea_text("calls"), c_funloc(body), c_null_ptr))
  call must(ea_run_phase(job, ea_text("check"), c_funloc(check), c_null_ptr))
end do
call must(ea_leave(job))
end
