#include "launcher/hook/hook.h"

#include <dlfcn.h>
#include <link.h>
#include <pthread.h>
#include <search.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>

// Python's functions, which are null in other programs. They are the same from 3.8 on.
struct PyObject;
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] int PyFile_SetOpenCodeHook(PyObject* (*hook)(PyObject*, void*), void*);
[[gnu::weak]] int PySys_AddAuditHook(int (*hook)(const char*, PyObject*, void*), void*);
[[gnu::weak]] PyObject* PyImport_ImportModule(const char*);
[[gnu::weak]] PyObject* PyObject_CallMethod(PyObject*, const char*, const char*, ...);
[[gnu::weak]] PyObject* PyObject_GetAttrString(PyObject*, const char*);
[[gnu::weak]] PyObject* PyTuple_GetItem(PyObject*, ssize_t);
[[gnu::weak]] PyObject* PyUnicode_EncodeFSDefault(PyObject*);
[[gnu::weak]] char* PyBytes_AsString(PyObject*);
[[gnu::weak]] void Py_DecRef(PyObject*);
[[gnu::weak]] void PyErr_Clear();
}
// NOLINTEND(readability-identifier-naming)

namespace {

using Path = std::array<char, PATH_MAX>;

pthread_mutex_t g_mutex = PTHREAD_MUTEX_INITIALIZER;
void lock() { pthread_mutex_lock(&g_mutex); }
void unlock() { pthread_mutex_unlock(&g_mutex); }

/// A set of whole paths.
class Files {
 public:
  void add(const char* folder, const char* name) {
    char* path = nullptr;
    if (asprintf(&path, "%s%s%s", folder, *name == '/' ? "" : "/", name) < 0) abort();
    lock();
    const auto* const* kept = static_cast<char**>(tsearch(path, &root_, compare));
    if (kept == nullptr) abort();
    if (*kept != path) free(path);
    unlock();
  }

  void take(EaOnFile on_file, void* context) {
    lock();
    void* root = root_;
    root_ = nullptr;
    unlock();
    while (root != nullptr) {
      char* path = *static_cast<char**>(root);
      tdelete(path, &root, compare);
      on_file(path, context);
      free(path);
    }
  }

 private:
  static int compare(const void* a, const void* b) {
    return strcmp(static_cast<const char*>(a), static_cast<const char*>(b));
  }

  void* root_ = nullptr;
};

Files g_libraries, g_python_files;
std::atomic<bool> g_watches_python = false;

/// A callback of `dl_iterate_phdr`, which keeps the loader's list still. That list also has each
/// library's folder, whatever the working folder has become since.
int add_libraries(dl_phdr_info* /*first*/, size_t /*size*/, void* /*context*/) {
  for (link_map* library = _r_debug.r_map; library != nullptr; library = library->l_next) {
    const char* last_part = strrchr(library->l_name, '/');
    if (*library->l_name == '/') {
      g_libraries.add("", library->l_name);
    } else if (Path folder{};
               last_part != nullptr && dlinfo(library, RTLD_DI_ORIGIN, folder.data()) == 0) {
      g_libraries.add(folder.data(), last_part);
    }
  }
  return 1;
}

int hear_python(const char* event, PyObject* arguments, void* /*context*/) {
  if (!g_watches_python || strcmp(event, "exec") != 0) return 0;
  PyObject* name = PyObject_GetAttrString(PyTuple_GetItem(arguments, 0), "co_filename");
  PyObject* bytes = name != nullptr ? PyUnicode_EncodeFSDefault(name) : nullptr;
  if (bytes == nullptr) {
    PyErr_Clear();
  } else if (const char* file = PyBytes_AsString(bytes); *file != '<') {
    Path folder{};
    g_python_files.add(
        *file != '/' && getcwd(folder.data(), folder.size()) != nullptr ? folder.data() : "", file);
  }
  Py_DecRef(bytes);
  Py_DecRef(name);
  return 0;
}

/// Opens a file of code as Python would, and adds the audit hook at the first one. To add it before
/// the interpreter has chosen its allocator would crash `python -X dev` at its exit.
PyObject* open_code(PyObject* path, void* /*context*/) {
  static std::atomic<bool> has_begun = false;
  if (!has_begun.exchange(true)) g_watches_python = PySys_AddAuditHook(hear_python, nullptr) == 0;
  PyObject* io = PyImport_ImportModule("_io");
  PyObject* file = io != nullptr ? PyObject_CallMethod(io, "open", "Os", path, "rb") : nullptr;
  Py_DecRef(io);
  return file;
}

[[gnu::constructor]] void begin() {
  pthread_atfork(lock, unlock, unlock);
  if (PyFile_SetOpenCodeHook != nullptr) PyFile_SetOpenCodeHook(open_code, nullptr);
}

}  // namespace

extern "C" {

int dlclose(void* handle) noexcept {
  const int error = errno;
  dl_iterate_phdr(add_libraries, nullptr);
  errno = error;
  return reinterpret_cast<int (*)(void*)>(dlsym(RTLD_NEXT, "dlclose"))(handle);
}

/// Lets a program with AddressSanitizer start, which otherwise insists on being loaded first.
// NOLINTNEXTLINE(*-reserved-identifier,cert-dcl*,readability-identifier-naming)
const char* __asan_default_options() { return "verify_asan_link_order=0"; }

void ea_hook_take_libraries(EaOnFile on_file, void* context) { g_libraries.take(on_file, context); }

bool ea_hook_take_python_files(EaOnFile on_file, void* context) {
  const bool has_watched = g_watches_python.exchange(false);
  g_python_files.take(on_file, context);
  return has_watched;
}
}
