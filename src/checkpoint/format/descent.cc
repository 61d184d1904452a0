#include "checkpoint/format/descent.h"

#include "base/hash.h"
#include "checkpoint/format/manifest.h"
#include "ledger/record/incarnation.h"
#include "rpc/wire/convert.h"

namespace epocharray::checkpoint {
namespace {

/// Release 0.2.0 kept no count, but only the text of --from. That stands in for the count, and
/// also tells a branch from its own branches.
uint32_t branchings_in(const wire::Origin& origin) {
  if (origin.branchings() != 0 || origin.from().empty()) return origin.branchings();
  return checksum(std::as_bytes(std::span(origin.from()))) / 2 + 1;
}

}  // namespace

uint32_t branchings_of(const Manifest& commit) {
  if (commit.branchings() != 0) return commit.branchings();
  return branchings_in(wire::parse<wire::Snapshot>(SplitSnapshot(commit.metadata()).rest).origin());
}

Manifest name_commit(StoreId store, Stamp commit, const Metadata& metadata) {
  const wire::Incarnation& own = metadata.ledger().incarnation();
  Manifest manifest;
  manifest.set_store(raw(store));
  manifest.set_block_bytes(metadata.block_bytes());
  manifest.set_branchings(branchings_in(metadata.origin()));
  manifest.set_beginnings(raw(commit.epoch) - metadata.shown_epoch(raw(commit.epoch)));
  auto& authors = *manifest.mutable_descent()->mutable_authors();
  authors = metadata.origin().authors();
  for (wire::Incarnation::Author author : own.authors()) {
    author.set_first_epoch(std::max(author.first_epoch(), metadata.origin().epoch() + 1));
    if (author.first_epoch() > raw(commit.epoch)) break;
    if (!authors.empty() && authors.rbegin()->first_epoch() == author.first_epoch()) {
      authors.RemoveLast();
    }
    *authors.Add() = std::move(author);
  }
  authors.DeleteSubrange(0, std::max(authors.size() - kMaxAuthors, 0));
  *manifest.mutable_commit() = encode(commit_id(own, commit));
  manifest.mutable_commit()->set_author(author_of(manifest.descent(), raw(commit.epoch)));
  return manifest;
}

bool descends_from(const Manifest& later, const Manifest& earlier) {
  const wire::CommitId& commit = earlier.commit();
  if (commit.epoch() == 0) return true;  // Every history begins with an empty store.
  if (commit.epoch() > later.commit().epoch() || branchings_of(earlier) != branchings_of(later))
    return false;
  // The commits of the first ledger format have no authors.
  if (commit.author() == 0 && later.store() != earlier.store()) return false;
  return author_of(later.descent(), commit.epoch()) == commit.author();
}

}  // namespace epocharray::checkpoint
