#include "data/claims/claimant.h"

#include <map>

#include "data/claims/arbiter.h"
#include "data/claims/batch_claim.h"
#include "storage/spill/packing.h"

namespace epocharray {
namespace {

constexpr size_t kMaxWishesAtOnce = 4096;
constexpr size_t kMaxParallelRequests = 32;
/// A book's ClaimMap has only one claimant.
constexpr ClaimMap::Claimant kSelf = 1;
constexpr size_t kMaxPackedHintBytes = 1 << 10;

ExtentId extent_at(const Claim& claim, uint64_t index) {
  return ExtentId{raw(claim.first) + index};
}

}  // namespace

bool Claimant::Book::allows(Interval wanted) const {
  return delegated || loan.covers(wanted) || bytes.covers(wanted, kSelf);
}

IntervalSet Claimant::Book::drawn() const { return bytes.bytes_of(kSelf, loan_span); }

std::string Claimant::Book::pack() const {
  Packer packer;
  packer.number(delegated).number(asked).number(has_claimed).number(locked).number(tentative);
  if (delegated || bytes.heap_bytes() <= kMaxPackedHintBytes) {
    bytes.pack(packer);
  } else {
    ClaimMap unreported;
    unreported.add(drawn(), kSelf);
    unreported.pack(packer);
  }
  packer.number(proposal.packed()).number(raw(preferred_owner)).number(raw(reader)).set(loan);
  return packer.number(loan_span.begin).number(loan_span.end).finish();
}

Claimant::Book Claimant::Book::unpack(std::string_view bytes) {
  Unpacker packed(bytes);
  Book book;
  for (bool* flag :
       {&book.delegated, &book.asked, &book.has_claimed, &book.locked, &book.tentative}) {
    *flag = packed.flag();
  }
  book.bytes = ClaimMap::unpack(packed);
  book.proposal = Placement::unpack(packed.number());
  book.preferred_owner = static_cast<WorkerId>(packed.number());
  book.reader = static_cast<WorkerId>(packed.number());
  book.loan = packed.set();
  book.loan_span = {packed.number(), packed.number()};
  return book;
}

Claimant::Claimant(Context& context, Peers& peers, const Layout& layout, Placer& placer,
                   const TableSpace& space)
    : context_(context),
      peers_(peers),
      layout_(layout),
      placer_(placer),
      strides_(static_cast<uint32_t>(space.block_bytes)),
      books_(space),
      unlocked_(context.loop) {}

Placement Claimant::placement_of(ExtentId extent) const {
  const Book* book = books_.peek(extent);
  EA_CHECK(book != nullptr);
  return book->proposal ? book->proposal : layout_.at(extent);
}

bool Claimant::is_delegated(ExtentId extent) const {
  const Book* book = books_.peek(extent);
  return book != nullptr && book->delegated;
}

bool Claimant::has_preferred_owner(ExtentId extent) const {
  const Book* book = books_.peek(extent);
  return book != nullptr && book->preferred_owner != WorkerId::none;
}

Task<> Claimant::prefer(ExtentId extent, Copy copy, WorkerId worker) {
  if (layout_.at(extent)) co_return;
  const OpenBook book = co_await books_.open(extent);
  if (book->asked || book->locked) co_return;
  (copy == Copy::owner ? book->preferred_owner : book->reader) = worker;
}

Task<std::optional<Refusal>> Claimant::claim(std::span<const Claim> claims, uint32_t used_bytes) {
  // A claim over several extents first asks for all their delegations at once, to save round trips.
  // A claim of one interval may be the next of a stride, and then asks for a loan.
  Strides::Guess guess;
  if (claims.size() > 1 || (!claims.empty() && claims.front().extents > 1)) {
    co_await ask_for_delegations(claims);
  } else if (!claims.empty() && claims.front().bytes.count() == 1) {
    guess = strides_.note(claims.front().first, *claims.front().bytes.begin(), used_bytes);
  }
  for (const Claim& claim : claims) {
    for (uint64_t index = 0; index < claim.extents; ++index) {
      const bool is_last = &claim == &claims.back() && index + 1 == claim.extents;
      const auto refusal = co_await lock(extent_at(claim, index), claim.bytes, is_last, guess);
      if (!refusal) continue;
      co_await conclude(claims, refusal->extent);
      co_return refusal;
    }
  }
  co_await conclude(claims, std::nullopt);
  co_return std::nullopt;
}

bool Claimant::try_claim(ExtentId extent, Interval bytes, uint32_t used_bytes) {
  const std::optional<OpenBook> book = books_.try_open(extent);
  if (!book || (*book)->locked || !(*book)->allows(bytes)) return false;
  if (!(*book)->delegated) strides_.note(extent, bytes, used_bytes);
  enter(**book, bytes);
  return true;
}

BatchClaim Claimant::begin_batch(int tries) {
  return {context_, peers_, layout_, *this, batches_++ % UINT32_MAX + 1, tries};
}

Task<> Claimant::note_placement(ExtentId extent, Placement placement) {
  const OpenBook book = co_await books_.open(extent);
  book->proposal = placement;
  book->has_claimed = true;
}

/// Leaves the book locked, whatever the answer.
Task<std::optional<Refusal>> Claimant::lock(ExtentId extent, const IntervalSet& bytes, bool is_last,
                                            Strides::Guess guess) {
  const OpenBook book = co_await books_.open(extent);
  while (book->locked) co_await unlocked_.wait();
  book->locked = true;
  const auto is_allowed = [&](Interval wanted) { return book->allows(wanted); };
  if (std::ranges::all_of(bytes, is_allowed)) co_return std::nullopt;
  co_return co_await ask_arbiter(extent, *book, bytes, is_last, guess);
}

/// The same request ends the last loan, and asks for the next. The last extent of a claim is not
/// tentative, since its verdict is that of the whole.
Task<std::optional<Refusal>> Claimant::ask_arbiter(ExtentId extent, Book& book,
                                                   const IntervalSet& bytes, bool is_last,
                                                   Strides::Guess guess) {
  EA_CHECK(book.locked && !book.delegated);
  const wire::Wish wish = wish_for(extent, book);
  const IntervalSet wanted = strides_.bytes_of(guess, *bytes.begin());
  wire::Request request;
  wire::Claim& claim = *request.mutable_claim();
  *claim.mutable_wish() = wish;
  *claim.mutable_bytes() = wire::encode(bytes);
  claim.set_tentative(!is_last);
  if (book.loan_span.size() > 0) *claim.mutable_drawn() = wire::encode(book.drawn());
  if (!wanted.empty()) *claim.mutable_wanted() = wire::encode(wanted);

  const Placement holders = layout_.at(extent);
  for (const WorkerId holder : {holders.owner, holders.backup}) peers_.connect_for_writes(holder);
  const WorkerId arbiter = arbiter_of(extent, layout_);
  count_round_trip(arbiter);
  const Answer answer = co_await peers_.call(arbiter, std::move(request));
  const wire::Grant& grant = answer.head.grant();
  if (grant.verdict() == wire::Grant::NONE) throw Malformed("grant");
  note_grant(book, wish, grant);
  if (grant.lent_from() > grant.lent_below()) throw Malformed("loan");
  book.loan = wanted.empty() ? IntervalSet({grant.lent_from(), grant.lent_below()})
                             : wanted.slice({0, grant.lent_below()});
  book.loan_span = book.loan.span();
  book.tentative = grant.verdict() == wire::Grant::GRANTED && !is_last;
  if (grant.verdict() != wire::Grant::REFUSED) co_return std::nullopt;
  co_return Refusal::of(extent, grant);
}

/// Enters or withdraws the claim, and unlocks its books.
Task<> Claimant::conclude(std::span<const Claim> claims, std::optional<ExtentId> refused_at) {
  TaskGroup calls(context_.loop);
  for (const Claim& claim : claims) {
    for (uint64_t index = 0; index < claim.extents; ++index) {
      const ExtentId extent = extent_at(claim, index);
      if (refused_at && extent > *refused_at) break;
      OpenBook book = co_await books_.open(extent);
      for (const Interval bytes : claim.bytes) {
        if (!refused_at) enter(*book, bytes);
      }
      if (std::exchange(book->tentative, false)) {
        calls.spawn(settle(extent, std::move(book), !refused_at));
        co_await calls.wait(kMaxParallelRequests);
      } else {
        unlock(*book);
      }
    }
  }
  co_await calls.wait();
}

void Claimant::enter(Book& book, Interval bytes) {
  book.bytes.add(bytes, kSelf);
  book.has_claimed = true;
  if (book.loan.covers(bytes)) context_.counters.add(Counter::claims_on_loan);
}

Task<> Claimant::settle(ExtentId extent, OpenBook book, bool keep) {
  if (!keep) context_.counters.add(Counter::claims_withdrawn);
  wire::Request request;
  request.mutable_settle()->set_extent(raw(extent));
  request.mutable_settle()->set_keep(keep);
  co_await peers_.tell(arbiter_of(extent, layout_), std::move(request));
  unlock(*book);
}

void Claimant::unlock(Book& book) {
  EA_CHECK(book.locked && !book.tentative);
  book.locked = false;
  unlocked_.notify_all();
}

Task<> Claimant::ask_for_delegations(std::span<const Claim> claims) {
  std::vector<ExtentId> extents;
  for (const Claim& claim : claims) {
    for (uint64_t index = 0; index < claim.extents; ++index) {
      extents.push_back(extent_at(claim, index));
      if (extents.size() < kMaxWishesAtOnce) continue;
      co_await ask_for_delegations(std::exchange(extents, {}));
    }
  }
  co_await ask_for_delegations(std::move(extents));
}

Task<> Claimant::ask_for_delegations(std::vector<ExtentId> extents) {
  for (std::span rest(extents); !rest.empty();) {
    std::map<WorkerId, std::vector<ExtentId>> by_arbiter;
    for (size_t count = 0; count < kMaxWishesAtOnce && !rest.empty(); ++count) {
      by_arbiter[arbiter_of(rest.front(), layout_)].push_back(rest.front());
      rest = rest.subspan(1);
    }
    TaskGroup calls(context_.loop);
    for (auto& [arbiter, wanted] : by_arbiter) {
      calls.spawn(ask_one_arbiter(arbiter, std::move(wanted)));
      co_await calls.wait(kMaxParallelRequests);
    }
    co_await calls.wait();
  }
}

/// Takes its locks out of order, which is safe because neither it nor the arbiter waits for any.
Task<> Claimant::ask_one_arbiter(WorkerId arbiter, std::vector<ExtentId> extents) {
  wire::Delegate wishes;
  std::vector<OpenBook> books;
  for (const ExtentId extent : extents) {
    OpenBook book = co_await books_.open(extent);
    if (book->asked || book->locked) continue;
    book->locked = true;
    *wishes.add_wishes() = wish_for(extent, *book);
    books.push_back(std::move(book));
  }
  if (books.empty()) co_return;
  wire::Request request;
  *request.mutable_delegate() = wishes;
  count_round_trip(arbiter);
  const Answer answer = co_await peers_.call(arbiter, std::move(request));
  if (answer.head.grants().grants_size() != wishes.wishes_size()) throw Malformed("grants");
  for (int index = 0; index < wishes.wishes_size(); ++index) {
    note_grant(*books[index], wishes.wishes(index), answer.head.grants().grants(index));
    unlock(*books[index]);
  }
}

Task<> Claimant::answer_recall(Incoming call) {
  const OpenBook book = co_await books_.open(ExtentId{call.request().recall().extent()});
  // The lock also covers a recall that has overtaken its own delegation.
  if (book->locked) context_.counters.add(Counter::recalls_delayed);
  while (book->locked) co_await unlocked_.wait();
  const bool was_delegated = std::exchange(book->delegated, false);
  book->loan.clear();
  // If nothing was claimed, the extent goes to the other, together with the choice of its
  // placement.
  if (!book->has_claimed) placer_.cancel(std::exchange(book->proposal, {}));
  wire::Reply reply;
  *reply.mutable_claimed() =
      wire::encode(was_delegated ? book->bytes.bytes_of(kSelf, {0, UINT32_MAX}) : book->drawn());
  call.reply(std::move(reply));
}

wire::Wish Claimant::wish_for(ExtentId extent, const Book& book) {
  wire::Wish wish;
  wish.set_extent(raw(extent));
  if (!layout_.at(extent) && !book.proposal) {
    const Placement proposal = placer_.choose(book.preferred_owner, book.reader);
    if (proposal.owner == book.preferred_owner) context_.counters.add(Counter::extents_placed);
    if (book.reader != WorkerId::none && proposal.backup != WorkerId::none) {
      const bool is_near = layout_.roster().same_machine(proposal.backup, book.reader);
      context_.counters.add(is_near ? Counter::backups_placed : Counter::backup_hints_ignored);
    }
    wish.set_proposal(proposal.packed());
  }
  return wish;
}

void Claimant::note_grant(Book& book, const wire::Wish& wish, const wire::Grant& grant) {
  book.asked = true;
  book.delegated = grant.verdict() == wire::Grant::DELEGATED;
  if (!book.delegated) placer_.cancel(Placement::unpack(wish.proposal()));
  if (grant.placement() != 0) book.proposal = Placement::unpack(grant.placement());
}

void Claimant::count_round_trip(WorkerId arbiter) {
  if (arbiter != peers_.self()) context_.counters.add(Counter::claim_round_trips);
}

}  // namespace epocharray
