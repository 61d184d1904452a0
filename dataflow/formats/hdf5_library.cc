#include "dataflow/formats/hdf5_library.h"

#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <cstdio>
#include <cstdlib>

#include "dataflow/tables/encoding.h"
#include "dataflow/tables/file.h"

namespace epocharray::dataflow::hdf5 {
namespace {

Handle number_type(std::string_view code, H5T_order_t order) {
  const std::map<std::string_view, hid_t> types = {
      {"f4", H5T_IEEE_F32LE}, {"f8", H5T_IEEE_F64LE}, {"f2", H5T_IEEE_F32LE}, {"i1", H5T_STD_I8LE},
      {"i2", H5T_STD_I16LE},  {"i4", H5T_STD_I32LE},  {"i8", H5T_STD_I64LE},  {"u1", H5T_STD_U8LE},
      {"u2", H5T_STD_U16LE},  {"u4", H5T_STD_U32LE},  {"u8", H5T_STD_U64LE}};
  Handle type(H5Tcopy(types.at(code)));
  if (code == "f2") {  // IEEE 754 binary16, which the library does not predefine.
    H5Tset_fields(*type, 15, 10, 5, 0, 10);
    H5Tset_size(*type, 2);
    H5Tset_ebias(*type, 15);
  }
  H5Tset_order(*type, order);
  return type;
}

bool is_number(char kind, std::size_t bytes) {
  const bool is_integer = kind == 'i' || kind == 'u';
  return (is_integer && bytes == 1) ||
         ((is_integer || kind == 'f') && (bytes == 2 || bytes == 4 || bytes == 8));
}

Handle boolean_type() {
  Handle type(H5Tenum_create(H5T_STD_I8LE));
  const std::int8_t no = 0, yes = 1;
  H5Tenum_insert(*type, "FALSE", &no);
  H5Tenum_insert(*type, "TRUE", &yes);
  return type;
}

Handle complex_type(std::size_t bytes, H5T_order_t order) {
  Handle type(H5Tcreate(H5T_COMPOUND, bytes));
  const Handle part = number_type(bytes == 8 ? "f4" : "f8", order);
  H5Tinsert(*type, "r", 0, *part);
  H5Tinsert(*type, "i", bytes / 2, *part);
  return type;
}

bool has_members(hid_t type, std::string_view first, std::string_view second) {
  return H5Tget_nmembers(type) == 2 && member_name(type, 0) == first &&
         member_name(type, 1) == second;
}

std::optional<Column> scalar(char kind, std::size_t bytes) {
  if (!is_number(kind, bytes)) return std::nullopt;
  return Column{"", fmt::format("{}{}{}", bytes == 1 ? '|' : '<', kind, bytes)};
}

/// The narrowest of IEEE's floats that holds all values of the type. Its size alone does not tell:
/// a bfloat16 has the range of a float32.
std::optional<Column> float_column(hid_t type) {
  struct Ieee {
    std::size_t bytes, exponent_bits, mantissa_bits, bias;
  };
  std::size_t exponent_bits = 0, mantissa_bits = 0;
  H5Tget_fields(type, nullptr, nullptr, &exponent_bits, nullptr, &mantissa_bits);
  const std::size_t bias = H5Tget_ebias(type);
  for (const Ieee& ieee : {Ieee{2, 5, 10, 15}, Ieee{4, 8, 23, 127}, Ieee{8, 11, 52, 1023}}) {
    if (H5Tget_size(type) <= ieee.bytes && mantissa_bits <= ieee.mantissa_bits &&
        exponent_bits <= ieee.exponent_bits && bias <= ieee.bias &&
        (1U << exponent_bits) + ieee.bias <= (1U << ieee.exponent_bits) + bias)
      return scalar('f', ieee.bytes);
  }
  return std::nullopt;
}

/// What a long double is depends on the processor. So it is opaque, with the tag by which h5py
/// knows a type of NumPy's.
constexpr char kNumpyTag[] = "NUMPY:";

bool is_long_double(std::string_view type) {
  return type == "<f16" || type == ">f16" || type == "<c32" || type == ">c32";
}

Column opaque_column(hid_t type) {
  const std::unique_ptr<char, decltype(&H5free_memory)> tag(H5Tget_tag(type), H5free_memory);
  const std::size_t bytes = H5Tget_size(type);
  if (absl::string_view code = tag ? tag.get() : "";
      absl::ConsumePrefix(&code, kNumpyTag) && is_long_double(std::string(code))) {
    if (Column column{"", std::string(code)}; column.bytes() == bytes) return column;
  }
  return {"", fmt::format("|V{}", bytes)};
}

std::optional<Column> array_column(hid_t type) {
  std::optional<Column> column = column_for(*Handle(H5Tget_super(type)));
  if (!column || !column->shape.empty()) return std::nullopt;
  std::vector<hsize_t> shape(H5Tget_array_ndims(type));
  H5Tget_array_dims2(type, shape.data());
  column->shape.assign(shape.begin(), shape.end());
  return column;
}

std::optional<Handle> open_attribute(hid_t place, const std::string& name, const char* attribute) {
  if (H5Aexists_by_name(place, name.c_str(), attribute, H5P_DEFAULT) <= 0) return std::nullopt;
  return Handle(H5Aopen_by_name(place, name.c_str(), attribute, H5P_DEFAULT, H5P_DEFAULT));
}

hssize_t elements_of(const Handle& attribute) {
  return H5Sget_simple_extent_npoints(*Handle(H5Aget_space(*attribute)));
}

/// If the library can't close a file, it keeps the id of what it has freed, and its own clean-up
/// crashes when the process exits. The process then has to end before that clean-up.
bool release(hid_t id) {
  if (H5Idec_ref(id) >= 0) return true;
  const auto end_at_once = [](int code, void*) {
    std::fflush(nullptr);
    std::_Exit(code);
  };
  ::on_exit(end_at_once, nullptr);
  return false;
}

}  // namespace

std::unique_lock<std::recursive_mutex> lock() {
  static std::recursive_mutex mutex;
  std::unique_lock held(mutex);
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);  // A thread-safe build keeps this for each thread.
  return held;
}

std::string last_error() {
  std::string reason;
  const auto keep_innermost = [](unsigned depth, const H5E_error2_t* error, void* text) {
    if (depth == 0 && error->desc != nullptr) *static_cast<std::string*>(text) = error->desc;
    return herr_t{0};
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, keep_innermost, &reason);
  return reason;
}

void fail(const std::string& failure) {
  const std::string reason = last_error();
  throw UsageError(reason.empty() ? failure : failure + ": " + reason);
}

Handle::Handle(hid_t id, const std::string& failure) : id_(id) {
  if (id < 0) fail(failure);
}

Handle::~Handle() {
  const auto held = lock();
  if (id_ >= 0) release(id_);
}

void Handle::close(const std::string& failure) {
  if (!release(std::exchange(id_, H5I_INVALID_HID))) fail(failure);
}

Handle access_to(const std::string& path) {
  const File file(path, O_RDONLY);  // Unlike the library, this says why it can't be opened.
  const bool has_locks = flock(file.descriptor(), LOCK_SH | LOCK_NB) == 0 || errno == EWOULDBLOCK;
  flock(file.descriptor(), LOCK_UN);  // Closing would not do, if another thread has just forked.
  Handle access(H5Pcreate(H5P_FILE_ACCESS));
  H5Pset_file_locking(*access, has_locks, /*ignore_when_disabled=*/true);
  return access;
}

Handle without_times(hid_t kind) {
  Handle properties(H5Pcreate(kind));
  H5Pset_obj_track_times(*properties, false);
  return properties;
}

Handle open_for_reading(const std::string& path) {
  const Handle access = access_to(path);
  const hid_t file = H5Fopen(path.c_str(), H5F_ACC_RDONLY, *access);
  if (file < 0) check_is_not_packed(InputFile(path, std::nullopt, 0));
  return Handle(file, path + ": HDF5 can't open it");
}

std::vector<std::string> names_in(hid_t group) {
  std::vector<std::string> names;
  const auto add = [](hid_t, const char* name, const H5L_info_t*, void* list) {
    static_cast<std::vector<std::string>*>(list)->emplace_back(name);
    return herr_t{0};
  };
  for (const H5_index_t order : {H5_INDEX_CRT_ORDER, H5_INDEX_NAME}) {
    names.clear();
    if (H5Literate(group, order, H5_ITER_INC, nullptr, add, &names) >= 0) return names;
  }
  fail("HDF5 can't list a group");
}

std::string member_name(hid_t compound, unsigned index) {
  const std::unique_ptr<char, decltype(&H5free_memory)> name(H5Tget_member_name(compound, index),
                                                             H5free_memory);
  return name ? name.get() : "";
}

std::vector<std::string> attribute_names(hid_t object) {
  std::vector<std::string> names;
  const auto add = [](hid_t, const char* name, const H5A_info_t*, void* list) {
    static_cast<std::vector<std::string>*>(list)->emplace_back(name);
    return herr_t{0};
  };
  H5Aiterate2(object, H5_INDEX_NAME, H5_ITER_INC, nullptr, add, &names);
  return names;
}

std::vector<double> numbers_attribute(hid_t place, const std::string& name, const char* attribute) {
  const std::optional<Handle> opened = open_attribute(place, name, attribute);
  if (!opened) return {};
  std::vector<double> values(elements_of(*opened));
  if (H5Aread(**opened, H5T_NATIVE_DOUBLE, values.data()) < 0) values.clear();
  return values;
}

std::vector<std::string> texts_attribute(hid_t place, const std::string& name,
                                         const char* attribute) {
  const std::optional<Handle> opened = open_attribute(place, name, attribute);
  constexpr hssize_t kMaxTexts = 1 << 16;
  if (!opened || elements_of(*opened) < 1 || elements_of(*opened) > kMaxTexts) return {};
  const Handle type(H5Aget_type(**opened));
  if (H5Tget_class(*type) != H5T_STRING) return {};
  std::vector<std::string> texts(elements_of(*opened));
  if (H5Tis_variable_str(*type) > 0) {
    std::vector<char*> pointers(texts.size());
    H5Aread(**opened, *type, pointers.data());
    for (std::size_t i = 0; i < texts.size(); ++i) {
      const std::unique_ptr<char, decltype(&H5free_memory)> owned(pointers[i], H5free_memory);
      if (owned) texts[i] = owned.get();
    }
    return texts;
  }
  const std::size_t width = H5Tget_size(*type);
  std::string padded(texts.size() * width, '\0');
  H5Aread(**opened, *type, padded.data());
  for (std::size_t i = 0; i < texts.size(); ++i)
    texts[i].assign(&padded[i * width], strnlen(&padded[i * width], width));
  return texts;
}

std::string text_attribute(hid_t place, const std::string& name, const char* attribute) {
  const std::vector<std::string> texts = texts_attribute(place, name, attribute);
  return texts.size() == 1 ? texts[0] : "";
}

Handle element_type(const Column& column) {
  const char kind = column.type[1];
  const std::size_t bytes = column.element_bytes();
  const H5T_order_t order = column.type[0] == '>' ? H5T_ORDER_BE : H5T_ORDER_LE;
  if (is_number(kind, bytes)) return number_type(fmt::format("{}{}", kind, bytes), order);
  if (kind == 'b' && bytes == 1) return boolean_type();
  if (kind == 'c' && (bytes == 8 || bytes == 16)) return complex_type(bytes, order);
  Handle type(H5Tcreate(kind == 'S' ? H5T_STRING : H5T_OPAQUE, bytes));
  if (kind == 'S') H5Tset_strpad(*type, H5T_STR_NULLPAD);
  if (is_long_double(column.type)) H5Tset_tag(*type, (kNumpyTag + column.type).c_str());
  return type;
}

std::optional<Column> column_for(hid_t type) {
  const std::size_t bytes = H5Tget_size(type);
  switch (H5Tget_class(type)) {
    case H5T_INTEGER:
      return scalar(H5Tget_sign(type) == H5T_SGN_NONE ? 'u' : 'i', bytes);
    case H5T_FLOAT:
      return float_column(type);
    case H5T_ENUM:
      if (bytes == 1 && has_members(type, "FALSE", "TRUE")) return Column{"", "|b1"};
      return column_for(*Handle(H5Tget_super(type)));
    case H5T_STRING:
      if (H5Tis_variable_str(type) != 0) return std::nullopt;
      return Column{"", fmt::format("|S{}", bytes)};
    case H5T_OPAQUE:
      return opaque_column(type);
    case H5T_COMPOUND:
      if (!has_members(type, "r", "i") || (bytes != 8 && bytes != 16) ||
          H5Tget_member_class(type, 0) != H5T_FLOAT) {
        return std::nullopt;
      }
      return Column{"", fmt::format("<c{}", bytes)};
    case H5T_ARRAY:
      return array_column(type);
    default:
      return std::nullopt;
  }
}

Handle memory_type(hid_t type, const Column& column) {
  const H5T_class_t kind = H5Tget_class(type);
  if (kind == H5T_ARRAY) {
    const std::vector<hsize_t> shape(column.shape.begin(), column.shape.end());
    const Handle element = memory_type(*Handle(H5Tget_super(type)), column);
    return Handle(H5Tarray_create2(*element, shape.size(), shape.data()));
  }
  // The library converts neither between character sets nor between opaque types.
  if (kind != H5T_STRING && kind != H5T_OPAQUE) return element_type(column);
  Handle same(H5Tcopy(type));
  if (kind == H5T_STRING) H5Tset_strpad(*same, H5T_STR_NULLPAD);
  return same;
}

Attributes::Attributes(hid_t file, const std::string& name)
    : object_(H5Lexists(file, name.c_str(), H5P_DEFAULT) > 0
                  ? H5Oopen(file, name.c_str(), H5P_DEFAULT)
                  : H5Gcreate2(file, name.c_str(), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT),
              "HDF5 can't write " + name) {}

void Attributes::remove(const char* name) const {
  if (has(name)) H5Adelete(*object_, name);
}

void Attributes::write(const char* name, hid_t type, hid_t space, hid_t memory_type,
                       const void* values) const {
  remove(name);
  const std::string failure = fmt::format("HDF5 can't write the attribute '{}'", name);
  const Handle attribute(H5Acreate2(*object_, name, type, space, H5P_DEFAULT, H5P_DEFAULT),
                         failure);
  if (H5Awrite(*attribute, memory_type, values) < 0) fail(failure);
}

void Attributes::set(const char* name, const std::vector<double>& values, hid_t type) const {
  const bool was_list =
      has(name) && H5Sget_simple_extent_ndims(
                       *Handle(H5Aget_space(*Handle(H5Aopen(*object_, name, H5P_DEFAULT))))) > 0;
  const hsize_t count = values.size();
  const Handle space(count == 1 && !was_list ? H5Screate(H5S_SCALAR)
                                             : H5Screate_simple(1, &count, nullptr));
  write(name, type, *space, H5T_NATIVE_DOUBLE, values.data());
}

void Attributes::set_text(const char* name, const std::string& text) const {
  const Handle type(H5Tcreate(H5T_STRING, text.size() + 1));
  write(name, *type, *Handle(H5Screate(H5S_SCALAR)), *type, text.c_str());
}

void Attributes::update(const char* name, double value) const {
  if (!has(name)) return;
  const bool is_integer =
      H5Tget_class(*Handle(H5Aget_type(*Handle(H5Aopen(*object_, name, H5P_DEFAULT))))) ==
      H5T_INTEGER;
  set(name, value, is_integer && value == static_cast<int>(value) ? H5T_STD_I32LE : H5T_IEEE_F64LE);
}

void Attributes::add(const char* name, double value, hid_t type) const {
  if (!has(name)) set(name, value, type);
}

void Attributes::copy_from(hid_t source) const {
  for (const std::string& name : attribute_names(source)) {
    const Handle attribute(H5Aopen(source, name.c_str(), H5P_DEFAULT));
    const Handle type(H5Tcopy(*Handle(H5Aget_type(*attribute)))), space(H5Aget_space(*attribute));
    // A reference would point into the other file.
    if (has(name.c_str()) || H5Tdetect_class(*type, H5T_REFERENCE) > 0) continue;
    std::vector<std::byte> values(H5Sget_simple_extent_npoints(*space) * H5Tget_size(*type) + 1);
    if (H5Aread(*attribute, *type, values.data()) < 0) continue;
    write(name.c_str(), *type, *space, *type, values.data());
    H5Dvlen_reclaim(*type, *space, H5P_DEFAULT, values.data());
  }
}

}  // namespace epocharray::dataflow::hdf5
