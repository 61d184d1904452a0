#include "checkpoint/part_writer.h"

#include <bit>

#include "checkpoint/format/names.h"

namespace epocharray::checkpoint {
namespace {

constexpr size_t kReadAheadBytes = 2 << 20;
constexpr size_t kMaxReads = 64;
constexpr size_t kWriteBytes = 1 << 20;

}  // namespace

PartWriter::PartWriter(Context& context, Store& store, std::vector<ExtentId> extents)
    : context_(context),
      extents_(std::move(extents)),
      frozen_(store.freeze(extents_)),
      buffers_(context.loop,
               std::clamp<size_t>(kReadAheadBytes / store.block_bytes(), 1, kMaxReads),
               store.block_bytes()),
      has_read_(context.loop),
      reads_(context.loop),
      writes_(context.loop) {}

Task<DataFile> PartWriter::write(SharedFolder& folder, FileName name) {
  file_ = co_await folder.create(data_file_name(name));
  for (const ExtentId extent : extents_) {
    for (BlockMask left = frozen_->stored(extent); left != 0; left &= left - 1) {
      co_await append_until(buffers_.count() - 1);
      Buffer buffer = co_await buffers_.acquire();
      pieces_.push_back({block_at(extent, std::countr_zero(left)), std::move(buffer)});
      reads_.spawn(read(pieces_.back()));
    }
    pieces_.push_back({block_at(extent, 0), {}, Store::Read()});
  }
  co_await append_until(0);
  co_await reads_.wait();
  const DataFile entry = builder_.finish(name, unwritten_);
  co_await flush();
  co_await writes_.wait();
  co_await file_->sync();
  co_return entry;
}

Task<> PartWriter::read(Piece& piece) {
  Store::Read read{Store::Read::Status::corrupt};
  const Finally tell([&] {
    piece.read = read;
    has_read_.notify_all();
  });
  read = co_await frozen_->take(piece.block, piece.buffer);
}

Task<> PartWriter::append_until(size_t pieces_left) {
  for (; pieces_.size() > pieces_left; pieces_.pop_front()) {
    const Piece& piece = pieces_.front();
    while (!piece.read) co_await has_read_.wait();
    if (unwritten_.size() + piece.read->encoded_bytes > kWriteBytes) co_await flush();
    unwritten_.reserve(kWriteBytes + kWriteBytes / 8);
    if (!piece.buffer) {
      builder_.end_extent(extent_of(piece.block), unwritten_);
    } else if (piece.read->status == Store::Read::Status::data) {
      builder_.add_block(piece.block, piece.buffer.span().first(piece.read->encoded_bytes),
                         unwritten_);
    } else {
      context_.counters.add(Counter::corrupt_blocks);
      corrupt_.insert(extent_of(piece.block));
    }
  }
}

Task<> PartWriter::flush() {
  co_await writes_.wait(1);
  const Buffer bytes = Buffer::of(std::exchange(unwritten_, {}));
  writes_.spawn(file_->write(offset_, bytes));
  offset_ += bytes.size();
  context_.counters.add(Counter::checkpoint_bytes_written, bytes.size());
}

}  // namespace epocharray::checkpoint
