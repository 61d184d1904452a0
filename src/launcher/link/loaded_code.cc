#include "launcher/link/loaded_code.h"

#include <dlfcn.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <link.h>

#include <atomic>
#include <fstream>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <utility>

#include "base/hash.h"
#include "launcher/hook/hook.h"
#include "launcher/link/command.h"
#include "launcher/link/file_states.h"
#include "launcher/link/launcher_link.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOwnProgram = "/proc/self/exe";

/// Null if the launcher's library is not loaded.
template <class Function>
Function* of_hook(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_DEFAULT, name));
}

void add_to_list(const char* file, void* list) {
  static_cast<std::vector<std::string>*>(list)->emplace_back(file);
}

struct Loaded {
  decltype(ea_hook_take_libraries)* const take_libraries =
      of_hook<decltype(ea_hook_take_libraries)>("ea_hook_take_libraries");
  std::mutex mutex;
  fs::path first_folder = fs::absolute(".").lexically_normal();
  std::map<std::string, std::string> extensions;  ///< Their names, by file.
  std::map<std::string, std::string> files;       ///< By name.
  std::set<std::string> objects;                  ///< Each one's file and build id.
  std::vector<Code> news{{kHook, kHook, "compared"}};
};

Loaded& loaded() {
  static auto* const code = new Loaded;  // It is also used while exit() runs.
  return *code;
}

std::string whole_path(const std::string& file) {
  std::error_code ignored;
  return fs::absolute(file, ignored).lexically_normal();
}

bool is_ours(const Code& code) {
  return code.name == "epocharray" || code.name.starts_with("epocharray.") ||
         fs::path(code.file).filename().string().starts_with("libepocharray");
}

/// Code without a name, or with one that another file has taken, goes by its path.
void add(Code code) {
  if (is_ours(code)) return;
  Loaded& all = loaded();
  const std::lock_guard lock(all.mutex);
  if (code.name.empty() || all.files.emplace(code.name, code.file).first->second != code.file) {
    const std::string relative = fs::path(code.file).lexically_relative(all.first_folder);
    code.name = relative.starts_with("../") ? code.file : "./" + relative;
  }
  all.news.push_back(std::move(code));
}

void note_unseen_code() {
  const std::lock_guard lock(loaded().mutex);
  loaded().news.push_back({kUnseenCode, kHook, "some"});
}

struct Objects {
  struct Object {
    std::string file, build_id;
    uintmax_t loaded_bytes = 0;  ///< The rest of its file is for debuggers.
  };
  std::vector<Object> all;
  std::set<std::string> needed;  ///< The names by which they have asked for each other.
  bool has_unloaded_any = false;
};

template <class T>
const T* at_address(uintptr_t address) {
  // NOLINTNEXTLINE(*-no-int-to-ptr): the loader gives its addresses as integers.
  return reinterpret_cast<const T*>(address);
}

std::string build_id_in(uintptr_t notes, const ElfW(Phdr) & segment) {
  const auto padded = [&](uintptr_t bytes) {
    const uintptr_t unit = segment.p_align == 8 ? 8 : 4;
    return (bytes + unit - 1) / unit * unit;
  };
  for (uintptr_t at = 0; at + sizeof(ElfW(Nhdr)) <= segment.p_memsz;) {
    const auto& note = *at_address<ElfW(Nhdr)>(notes + at);
    const std::string_view owner(at_address<char>(notes + at + sizeof note), note.n_namesz);
    const uintptr_t value = padded(at + sizeof note + note.n_namesz);
    at = padded(value + note.n_descsz);
    if (at <= segment.p_memsz && note.n_type == NT_GNU_BUILD_ID && owner.starts_with("GNU"))
      return {at_address<char>(notes + value), note.n_descsz};
  }
  return "";
}

void add_needed(const ElfW(Dyn) * entries, uintptr_t base, std::set<std::string>& needed) {
  uintptr_t texts = 0;
  for (const ElfW(Dyn)* entry = entries; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_STRTAB) texts = entry->d_un.d_ptr;
  }
  if (texts < base) texts += base;  // Not every loader relocates it.
  for (const ElfW(Dyn)* entry = entries; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_NEEDED) needed.insert(at_address<char>(texts + entry->d_un.d_val));
  }
}

/// `start` is where the segment's bytes are in memory.
void add_segment(const ElfW(Phdr) & segment, uintptr_t start, Objects::Object& object) {
  object.loaded_bytes =
      std::max<uintmax_t>(object.loaded_bytes, segment.p_offset + segment.p_filesz);
  if (segment.p_type == PT_NOTE) object.build_id += build_id_in(start, segment);
}

int add_object(dl_phdr_info* object, size_t /*size*/, void* list) {
  static std::atomic<uint64_t> changes_seen = 0;
  Objects& objects = *static_cast<Objects*>(list);
  const uint64_t changes = object->dlpi_adds + object->dlpi_subs;
  if (objects.all.empty() && changes_seen.exchange(changes) == changes) return 1;
  objects.has_unloaded_any = object->dlpi_subs != 0;
  Objects::Object& added = objects.all.emplace_back(Objects::Object{object->dlpi_name});
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    const uintptr_t start = object->dlpi_addr + segment.p_vaddr;
    add_segment(segment, start, added);
    if (segment.p_type == PT_DYNAMIC)
      add_needed(at_address<ElfW(Dyn)>(start), object->dlpi_addr, objects.needed);
  }
  return 0;
}

/// Nothing if the library's file is gone too, like one that the program has compiled for itself.
std::optional<Objects::Object> object_in_file(const std::string& path) {
  constexpr uint64_t kMaxNoteBytes = 1 << 20;
  std::ifstream file(path, std::ios::binary);
  const auto read = [&](uint64_t offset, void* into, size_t bytes) {
    return !file.seekg(std::streamoff(offset)).read(static_cast<char*>(into), long(bytes)).fail();
  };
  ElfW(Ehdr) header{};
  if (!read(0, &header, sizeof header)) return std::nullopt;
  Objects::Object object{path};
  for (size_t i = 0; i < header.e_phnum; ++i) {
    ElfW(Phdr) segment{};
    if (!read(header.e_phoff + i * sizeof segment, &segment, sizeof segment)) break;
    segment.p_memsz = segment.p_type == PT_NOTE ? std::min(segment.p_memsz, kMaxNoteBytes) : 0;
    std::vector<char> notes(segment.p_memsz);
    read(segment.p_offset, notes.data(), notes.size());
    add_segment(segment, reinterpret_cast<uintptr_t>(notes.data()), object);
  }
  return object;
}

/// Adds the libraries that have been unloaded since the last call.
void add_unloaded(Objects& objects) {
  if (loaded().take_libraries == nullptr) return note_unseen_code();
  std::vector<std::string> files;
  loaded().take_libraries(add_to_list, &files);
  std::set<std::string> present;
  for (const Objects::Object& object : objects.all) present.insert(whole_path(object.file));
  for (const std::string& file : files) {
    if (present.contains(whole_path(file))) continue;
    if (auto object = object_in_file(file)) objects.all.push_back(std::move(*object));
  }
}

/// Nothing if the object is known, or is the system's.
std::optional<Code> name_if_new(const Objects::Object& object, const Objects& objects) {
  std::error_code ignored;
  const bool is_program = object.file.empty();
  if (!is_program && object.file.find('/') == std::string::npos) return std::nullopt;  // The vDSO.
  Code code{.file = is_program ? fs::read_symlink(kOwnProgram, ignored).string()
                               : whole_path(object.file)};
  Loaded& all = loaded();
  const std::lock_guard lock(all.mutex);
  if (is_of_system(code.file) || !all.objects.insert(object.file + object.build_id).second)
    return std::nullopt;
  const std::string last_part = fs::path(code.file).filename();
  if (is_program) code.name = "the program";
  if (objects.needed.contains(last_part)) code.name = last_part;
  if (all.extensions.contains(code.file)) code.name = all.extensions.at(code.file);
  return code;
}

/// A patch keeps the build id, and the file may have been replaced since it was loaded. So both
/// count. The file's header is left out, which `strip` changes.
std::string digest_of_object(const Objects::Object& object, const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  file.seekg(sizeof(ElfW(Ehdr)));
  std::string sums = object.build_id, piece;
  for (uintmax_t at = sizeof(ElfW(Ehdr)); at < object.loaded_bytes && file; at += piece.size()) {
    piece.assign(std::min(kMaxReadBytes, object.loaded_bytes - at), '\0');
    file.read(piece.data(), std::ssize(piece));
    sums += fmt::format(" {}", checksum(std::as_bytes(std::span(piece))));
  }
  return std::to_string(digest_of_text(sums));
}

std::string digest_of_bytes(const fs::path& file) {
  std::error_code ignored;
  return fs::file_size(file, ignored) <= kMaxReadBytes
             ? state_of_file(file, kMaxReadBytes)
             : std::to_string(digest_of_text(state_of_bytes(file).value_or("")));
}

}  // namespace

std::vector<std::string> take_python_files() {
  std::vector<std::string> files;
  auto* const take = of_hook<decltype(ea_hook_take_python_files)>("ea_hook_take_python_files");
  if (take == nullptr || !take(add_to_list, &files)) note_unseen_code();
  return files;
}

void note_module(const std::string& file, const std::string& name) {
  std::error_code ignored;
  fs::path path = whole_path(file);
  while (path.has_relative_path() && !fs::exists(path, ignored)) path = path.parent_path();
  if (!fs::is_regular_file(path, ignored)) return;  // It may be the archive that has the module.
  const bool is_installed = path.string().find("-packages/") != std::string::npos;
  report_code(path, is_installed || is_ours({name}) ? "" : name);
  if (path.extension() != ".so") return add({name, path, digest_of_bytes(path)});
  const std::lock_guard lock(loaded().mutex);
  loaded().extensions[path] = name;
}

void note_libraries() {
  Objects objects;
  dl_iterate_phdr(add_object, &objects);
  if (objects.has_unloaded_any) add_unloaded(objects);
  for (const Objects::Object& object : objects.all) {
    std::optional<Code> code = name_if_new(object, objects);
    if (!code) continue;
    report_code(code->file);
    if (is_ours(*code)) continue;
    code->digest = digest_of_object(object, object.file.empty() ? kOwnProgram : code->file);
    add(std::move(*code));
  }
}

std::vector<Code> take_new_code() {
  note_libraries();
  const std::lock_guard lock(loaded().mutex);
  return std::exchange(loaded().news, {});
}

bool is_named_by(const std::string& word, const Code& code) {
  const auto fits = [&](const std::string& pattern, const std::string& text) {
    return fnmatch(pattern.c_str(), text.c_str(), 0) == 0;
  };
  std::error_code ignored;
  return word == code.name || fits(word, code.name) || word == name_of_input(code.file) ||
         fits(word, code.file) || fits("*/" + word, code.file) ||
         fs::equivalent(loaded().first_folder / word, code.file, ignored);
}

}  // namespace epocharray
