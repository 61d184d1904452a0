#include "dataflow/formats/hdf5_storage.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <filesystem>

namespace epocharray::dataflow::hdf5 {
namespace {

namespace fs = std::filesystem;
using Lengths = std::array<hsize_t, H5S_MAX_RANK>;

constexpr int kMaxDepth = 8;
/// How many numbers beyond a pattern's last source are tried.
constexpr std::uint64_t kNumbersAhead = 256;

std::vector<hsize_t> shape_of(hid_t space) {
  std::vector<hsize_t> shape(std::max(0, H5Sget_simple_extent_ndims(space)));
  H5Sget_simple_extent_dims(space, shape.data(), nullptr);
  return shape;
}

/// For the library's functions that return a name's length, and fill a buffer if they get one.
std::string name_from(auto get) {
  std::string name(std::max<ssize_t>(0, get(nullptr, 0)), 0);
  get(name.data(), name.size() + 1);
  return name;
}

/// In the name of a source, %b stands for the number of the block.
std::string with_number(const std::string& pattern, std::uint64_t block) {
  return absl::StrReplaceAll(pattern, {{"%%", "%"}, {"%b", std::to_string(block)}});
}

bool is_pattern(const std::string& name) { return with_number(name, 0) != with_number(name, 1); }

/// The part of a selection that lies within `space`, as a selection of that.
Handle clipped(hid_t selection, hid_t space, const std::string& failure) {
  if (H5Sget_select_type(selection) == H5S_SEL_ALL) return Handle(H5Scopy(space), failure);
  const std::vector<hsize_t> shape = shape_of(space);
  if (shape_of(selection).size() != shape.size()) throw UsageError(failure);
  Handle result(H5Scopy(selection), failure);
  if (H5Sextent_copy(*result, space) < 0 ||
      H5Sselect_hyperslab(*result, H5S_SELECT_AND, Lengths{}.data(), nullptr, shape.data(),
                          nullptr) < 0) {
    fail(failure);
  }
  return result;
}

Range rows_of(hid_t selection) {
  Lengths first{}, last{};
  H5Sget_select_bounds(selection, first.data(), last.data());
  return {first[0], last[0] + 1};
}

/// Throws if the dataset has a filter that the library lacks. Its own message would not name it.
void check_filters(hid_t dataset, const std::string& origin) {
  const Handle creation(H5Dget_create_plist(dataset), origin);
  for (int index = 0; index < H5Pget_nfilters(*creation); ++index) {
    char name[64] = "";
    std::size_t values = 0;
    const H5Z_filter_t filter =
        H5Pget_filter2(*creation, index, nullptr, &values, nullptr, sizeof name, name, nullptr);
    if (H5Zfilter_avail(filter) > 0) continue;
    throw UsageError(
        fmt::format("{}: this HDF5 library lacks its filter '{}' (number {}); name a folder with a "
                    "plugin for it in HDF5_PLUGIN_PATH",
                    origin, name, filter));
  }
}

/// The library leaves a field of a record unread if the source lacks it.
void check_has_members(hid_t source, hid_t whole, const std::string& origin) {
  const Handle theirs(H5Dget_type(source), origin), ours(H5Dget_type(whole), origin);
  if (H5Tget_class(*ours) != H5T_COMPOUND) return;
  for (int index = 0; index < H5Tget_nmembers(*ours); ++index) {
    const std::string name = member_name(*ours, index);
    if (H5Tget_member_index(*theirs, name.c_str()) < 0)
      throw UsageError(fmt::format("{}: it has no field '{}'", origin, name));
  }
}

}  // namespace

bool has_own_fill_value(hid_t creation) {
  H5D_fill_value_t fill = H5D_FILL_VALUE_UNDEFINED;
  H5Pfill_value_defined(creation, &fill);
  return fill == H5D_FILL_VALUE_USER_DEFINED;
}

Storage::Storage(hid_t file, const std::string& name, std::string origin, int threads, int depth)
    : origin_(std::move(origin)),
      depth_(depth),
      dataset_(H5Dopen2(file, name.c_str(), H5P_DEFAULT), origin_),
      path_(name_from(std::bind_front(H5Fget_name, *dataset_))),
      files_{path_},
      open_sources_(std::make_unique<Recent<Storage>>(threads)) {
  // Before the shape, which makes the library change the mappings to suit the sources that it
  // finds.
  const Handle creation(H5Dget_create_plist(*dataset_), origin_);
  shape_ = shape_of(*Handle(H5Dget_space(*dataset_), origin_));
  is_virtual_ = H5Pget_layout(*creation) == H5D_VIRTUAL;
  if (is_virtual_) {
    std::size_t count = 0;
    H5Pget_virtual_count(*creation, &count);
    for (std::size_t index = 0; index < count; ++index) add_mapping(*creation, index);
    check_has_no_gap(*creation);
    return;
  }
  check_raw_files(*creation);
  if (H5Pget_nfilters(*creation) > 0) measure_chunks(*creation);
}

/// Each filter holds its input and its output at once. Only the first one's input is compressed.
void Storage::measure_chunks(hid_t creation) {
  Lengths chunk{};
  H5Pget_chunk(creation, chunk.size(), chunk.data());
  compressed_chunk_rows_ = chunk[0];
  std::uint64_t bytes = H5Tget_size(*Handle(H5Dget_type(*dataset_), origin_));
  std::uint64_t count = 1;
  for (std::size_t axis = 0; axis < shape_.size() && chunk[axis] > 0; ++axis) {
    bytes *= chunk[axis];
    count *= std::max<std::uint64_t>(1, shape_[axis] / chunk[axis]);
  }
  const bool has_one_filter = H5Pget_nfilters(creation) == 1;
  inflate_bytes_ =
      bytes +
      (has_one_filter ? H5Dget_storage_size(*dataset_) / std::max<std::uint64_t>(1, count) : bytes);
}

void Storage::check_raw_files(hid_t creation) {
  std::uint64_t rest = H5Tget_size(*Handle(H5Dget_type(*dataset_), origin_));
  for (const hsize_t length : shape_) rest *= length;
  for (int index = 0; index < H5Pget_external_count(creation) && rest > 0; ++index) {
    char name[PATH_MAX + 1] = "";
    off_t offset = 0;
    hsize_t bytes = 0;
    H5Pget_external(creation, index, PATH_MAX, name, &offset, &bytes);
    bytes = std::min<std::uint64_t>(bytes, rest);
    rest -= bytes;
    const Handle access(H5Dget_access_plist(*dataset_), origin_);
    const fs::path path = fs::path(name_from(std::bind_front(H5Pget_efile_prefix, *access))) / name;
    std::error_code error;
    if (const std::uint64_t size = fs::file_size(path, error); error || size < offset + bytes) {
      throw UsageError(fmt::format("{}: a part of it is in {}, which is {}", origin_, path.string(),
                                   error ? "missing" : "cut short"));
    }
    files_.insert(path);
  }
}

void Storage::add_mapping(hid_t creation, std::size_t index) {
  const std::string file = name_from(std::bind_front(H5Pget_virtual_filename, creation, index)),
                    name = name_from(std::bind_front(H5Pget_virtual_dsetname, creation, index));
  const Handle here(H5Pget_virtual_vspace(creation, index), origin_);
  if (H5Sget_select_type(*here) == H5S_SEL_NONE) return;
  const Handle there(H5Pget_virtual_srcspace(creation, index), origin_);
  if (is_pattern(file) || is_pattern(name)) return add_pattern(file, name, *here, *there);
  add_source(with_number(file, 0), with_number(name, 0),
             clipped(*here, *Handle(H5Dget_space(*dataset_), origin_), origin_), *there);
}

/// The library ends the dataset before the first source that it can't open. So no further one may
/// exist: it would be damaged, or would follow a missing one. Nor may the dataset be shorter than
/// its author made it, which `here` still tells.
void Storage::add_pattern(const std::string& file, const std::string& name, hid_t here,
                          hid_t there) {
  Lengths start{}, stride{}, count{}, block{};
  H5Sget_regular_hyperslab(here, start.data(), stride.data(), count.data(), block.data());
  const std::size_t axis = std::ranges::find(count, H5S_UNLIMITED) - count.begin();
  if (axis >= shape_.size() || stride[axis] == 0) throw UsageError(origin_ + ": it is damaged");
  count[axis] = 1;
  std::uint64_t number = 0;
  for (; start[axis] < shape_[axis]; start[axis] += stride[axis], ++number) {
    Handle part(H5Dget_space(*dataset_), origin_);
    H5Sselect_hyperslab(*part, H5S_SELECT_SET, start.data(), stride.data(), count.data(),
                        block.data());
    add_source(with_number(file, number), with_number(name, number), std::move(part), there);
  }
  has_open_end_ = true;
  const std::string missing =
      fmt::format("{}: a part of it is in {}:{}, which is missing or can't be read", origin_,
                  with_number(file, number), with_number(name, number));
  if (start[axis] < shape_of(here).at(axis)) throw UsageError(missing);
  for (std::uint64_t later = number; later < number + kNumbersAhead; ++later) {
    const std::optional<std::string> path = find_file(with_number(file, later));
    if (!path) continue;
    if (!is_pattern(file) &&
        H5Lexists(*open_for_reading(*path), with_number(name, later).c_str(), H5P_DEFAULT) <= 0) {
      continue;
    }
    throw UsageError(missing);
  }
}

void Storage::add_source(const std::string& file, const std::string& name, Handle here,
                         hid_t there) {
  const std::optional<std::string> path = find_file(file);
  if (!path) {
    throw UsageError(fmt::format("{}: a part of it is in {}, which is missing", origin_, file));
  }
  const std::shared_ptr<const Storage> source = open(*path, name);
  const std::string misfit = source->origin_ + ": it does not have the shape of that part";
  Handle part = clipped(there, *Handle(H5Dget_space(source->dataset()), misfit), misfit);
  if (H5Sget_select_npoints(*part) != H5Sget_select_npoints(*here)) throw UsageError(misfit);
  check_has_members(source->dataset(), *dataset_, source->origin_);
  if (!unwritten_) unwritten_ = source->unwritten(*part);
  files_.insert(source->files_.begin(), source->files_.end());
  compressed_chunk_rows_ = std::max(compressed_chunk_rows_, source->compressed_chunk_rows_);
  inflate_bytes_ = std::max(inflate_bytes_, source->inflate_bytes_);
  if (H5Sget_select_npoints(*here) == 0) return;
  const Range rows = rows_of(*here);
  sources_.push_back({*path, name, std::move(here), std::move(part), rows});
}

/// A gap is read only if the file's author has said what it holds.
void Storage::check_has_no_gap(hid_t creation) {
  const Handle rest(H5Dget_space(*dataset_), origin_);
  if (!shape_.empty()) {
    H5Sselect_hyperslab(*rest, H5S_SELECT_SET, Lengths{}.data(), nullptr, shape_.data(), nullptr);
  }
  for (const Source& source : sources_) {
    if (H5Sget_select_type(*source.here) == H5S_SEL_ALL) return;
    if (H5Sget_select_npoints(*rest) > 0) H5Smodify_select(*rest, H5S_SELECT_NOTB, *source.here);
  }
  has_gaps_ = H5Sget_select_npoints(*rest) > 0;
  if (has_gaps_ && !has_own_fill_value(creation)) {
    throw UsageError(fmt::format("{}: it is a virtual dataset, and has no source for row {}",
                                 origin_, rows_of(*rest).begin));
  }
}

/// Looks where the library does.
std::optional<std::string> Storage::find_file(const std::string& name) const {
  if (name == ".") return path_;
  std::error_code ignored;
  fs::path source(name);
  if (source.is_absolute()) {
    if (fs::exists(source, ignored)) return source;
    source = source.filename();
  }
  const char* prefixes = std::getenv("HDF5_VDS_PREFIX");
  std::vector<std::string> folders =
      absl::StrSplit(prefixes ? prefixes : "", ':', absl::SkipEmpty());
  for (std::string& folder : folders) {
    absl::StrReplaceAll({{"${ORIGIN}", fs::absolute(path_).parent_path().string()}}, &folder);
  }
  folders.insert(folders.end(),
                 {fs::path(path_).parent_path(), "", fs::canonical(path_, ignored).parent_path()});
  for (const fs::path folder : folders) {
    if (fs::exists(folder / source, ignored)) return folder / source;
  }
  return std::nullopt;
}

std::shared_ptr<const Storage> Storage::open(const std::string& path,
                                             const std::string& name) const {
  if (depth_ == kMaxDepth) throw UsageError(origin_ + ": its sources are nested too deeply");
  return std::make_shared<Storage>(
      *open_for_reading(path), name,
      fmt::format("{}, of which a part is in {}:{}", origin_, path, name), 1, depth_ + 1);
}

/// Only a dataset or a chunk without any written value can be told.
std::optional<std::string> Storage::unwritten(hid_t in_file) const {
  if (is_virtual_) return unwritten_;
  const Handle creation(H5Dget_create_plist(*dataset_), origin_);
  if (has_own_fill_value(*creation) || H5Pget_external_count(*creation) > 0 ||
      H5Sget_select_npoints(in_file) <= 0) {
    return std::nullopt;
  }
  const auto refusal = [&](hsize_t row) {
    return fmt::format("{}: its row {} was never written. If zeros are meant, write them", origin_,
                       row);
  };
  Lengths first{}, last{}, chunk{};
  H5Sget_select_bounds(in_file, first.data(), last.data());
  H5D_space_status_t status = H5D_SPACE_STATUS_ERROR;
  if (H5Pget_layout(*creation) != H5D_CHUNKED) {
    H5Dget_space_status(*dataset_, &status);
    if (status == H5D_SPACE_STATUS_NOT_ALLOCATED) return refusal(first[0]);
    return std::nullopt;
  }
  const int rank = H5Pget_chunk(*creation, chunk.size(), chunk.data());
  hsize_t chunks = 1, stored_chunks = 0;
  for (int axis = 0; axis < rank; ++axis) {
    first[axis] -= first[axis] % chunk[axis];
    chunks *= (shape_[axis] + chunk[axis] - 1) / chunk[axis];
  }
  H5Dget_num_chunks(*dataset_, in_file, &stored_chunks);
  if (stored_chunks == chunks) return std::nullopt;
  for (Lengths start = first, end{};;) {
    for (int axis = 0; axis < rank; ++axis) end[axis] = start[axis] + chunk[axis] - 1;
    hsize_t bytes = 0;
    H5Dget_chunk_storage_size(*dataset_, start.data(), &bytes);
    if (bytes == 0 && H5Sselect_intersect_block(in_file, start.data(), end.data()) > 0)
      return refusal(start[0]);
    int axis = rank - 1;
    for (; axis >= 0 && (start[axis] += chunk[axis]) > last[axis]; --axis)
      start[axis] = first[axis];
    if (axis < 0) return std::nullopt;
  }
}

void Storage::read(hid_t type, hid_t in_memory, hid_t in_file, void* into,
                   const std::string& failure) const {
  if (!is_virtual_) {
    if (H5Dread(*dataset_, type, in_memory, in_file, H5P_DEFAULT, into) >= 0) return;
    const std::string reason = last_error();
    check_filters(*dataset_, origin_);
    throw UsageError(fmt::format("{}: {}", failure, reason));
  }
  if (has_gaps_) {
    std::vector<std::byte> fill(H5Tget_size(type));
    if (H5Pget_fill_value(*Handle(H5Dget_create_plist(*dataset_)), type, fill.data()) < 0 ||
        H5Dfill(fill.data(), type, into, type, in_memory) < 0) {
      fail(failure);
    }
  }
  const Range rows = rows_of(in_file);
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const Source& source = sources_[index];
    if (source.rows.end <= rows.begin || rows.end <= source.rows.begin) continue;
    const Handle to(H5Sselect_project_intersection(in_file, in_memory, *source.here), failure);
    if (H5Sget_select_npoints(*to) == 0) continue;
    const Handle from(H5Sselect_project_intersection(*source.here, *source.there, in_file),
                      failure);
    open_sources_->get(index, [&] { return open(source.path, source.name); })
        ->read(type, *to, *from, into, fmt::format("{} from {}", failure, source.path));
  }
}

}  // namespace epocharray::dataflow::hdf5
