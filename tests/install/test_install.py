"""`cmake --install`, used from outside the tree; and the examples of docs/, run as they stand."""
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import tempfile

import numpy as np
import pytest
from scipy.sparse import csr_matrix
from scipy.sparse.csgraph import connected_components, minimum_spanning_tree
from scipy.spatial import Delaunay

from harness import BUILD, ROOT, settings_of

EXAMPLES = ROOT / "examples" / "installed"
CLUSTER = ("--workers", 4, "--machines", 2, "--cache", "16MiB", "--dir", "store")


@pytest.fixture(scope="module")
def prefix():
    with tempfile.TemporaryDirectory(prefix="epocharray-test-") as name:
        place = pathlib.Path(name)
        subprocess.run(["cmake", "--install", BUILD, "--prefix", place / "first"], check=True)
        yield (place / "first").rename(place / "moved")


@pytest.fixture(scope="module")
def shell(prefix):
    """Runs a script as a user who has installed to `prefix`, and returns what it printed."""
    libraries = next(prefix.rglob("pkgconfig")).parent
    python = pathlib.Path(sys.executable).parent  # scripts/run-tests tries a second one.
    variables = {"PATH": f"{prefix}/bin:{python}:/usr/bin:/bin",
                 "PYTHONPATH": str(BUILD / "python"),
                 "PKG_CONFIG_PATH": f"{libraries}/pkgconfig", "LD_LIBRARY_PATH": str(libraries),
                 "CMAKE_PREFIX_PATH": str(prefix), "OPENBLAS_NUM_THREADS": "1"}

    def run(script, folder):
        done = subprocess.run(["bash", "-euo", "pipefail", "-c", script], cwd=folder, text=True,
                              env=os.environ | variables, capture_output=True, timeout=300)
        assert done.returncode == 0, f"{script}\n{done.stdout}\n{done.stderr[-4000:]}"
        return done.stdout
    return run


@pytest.fixture(scope="module")
def programs(prefix, shell):
    """examples/installed, copied out of the tree and built with find_package."""
    project = shutil.copytree(EXAMPLES, prefix.parent / "project")
    shell("cmake -B build -G Ninja -DCMAKE_C_FLAGS='-std=c99 -Wall -Wextra -pedantic -Werror' "
          "-DCMAKE_Fortran_FLAGS='-std=f2018 -fcheck=all' && cmake --build build", project)
    return project / "build"


def test_no_product_looks_for_libraries_in_the_working_folder(prefix):
    """pip and `make dist` copy the files of the build."""
    built = [*BUILD.glob("bin/*"), *BUILD.glob("lib/*.so"), *BUILD.glob("python/epocharray/*.so")]
    for file in *built, *prefix.glob("bin/*"), *prefix.rglob("*.so"):
        listing = subprocess.check_output(["readelf", "--dynamic", file], text=True)
        for path in re.findall(r"\(R(?:UN)?PATH\).*\[(.*)\]", listing):
            assert all(entry.startswith(("/", "$ORIGIN")) for entry in path.split(":")), file


def test_the_folder_of_make_dist_has_every_product_and_can_be_moved(folder, shell):
    shell(f"{ROOT}/scripts/make-dist {BUILD} first && mv first dist", folder)
    assert {file.name for file in folder.glob("dist/bin/*")} == {"epocharray", "etcd"}

    printed = shell(f"""unset LD_LIBRARY_PATH
        cc {EXAMPLES}/squares.c -o squares -Wl,-rpath,$PWD/dist/lib \\
            $(PKG_CONFIG_PATH=dist/lib/pkgconfig pkg-config --cflags --libs epocharray)
        ./squares && ldd squares""", folder)
    assert f"the sum is {sum(i * i for i in range(10**6))}\n" in printed
    assert "/dist/lib/libprotobuf-lite" in printed

    loaded = shell("""unset LD_LIBRARY_PATH
        PYTHONPATH=$(echo $PWD/dist/lib/python*/site-packages) python3 -c \\
            'import epocharray._science; print(open("/proc/self/maps").read())'""", folder)
    assert "/dist/lib/libcfitsio" in loaded


UNLOADS = """
#include <dlfcn.h>
#include <epocharray/epocharray.h>
const char* __asan_default_options(void) { return "detect_leaks=0"; }
static ea_status nothing(ea_phase* phase, void* context) { return EA_OK; }
int main(int words, char** word) {
  ea_job* job;
  dlclose(dlopen("./model.so", RTLD_NOW));
  if (ea_join(&job) == EA_OK && ea_run_phase(job, "use", nothing, 0) == EA_OK) return ea_leave(job);
  ea_fail(job, ea_last_error());
  return 1;
}
"""


def test_a_resume_compares_what_a_sanitized_c_program_unloads(folder, shell):
    (folder / "unloads.c").write_text(UNLOADS)
    printed = shell(f"""cmake --install {BUILD} --prefix 'a prefix' >/dev/null
        cc -fsanitize=address unloads.c $(pkg-config --cflags --libs epocharray) -o unloads
        for step in 1 1 2; do
          echo "int step = $step;" | cc -shared -xc - -o model.so
          'a prefix/bin/epocharray' run --resume --workers 1 --dir store -- ./unloads 2>&1 &&
            echo went on
        done || true""", folder)
    assert printed.count("went on") == 2 and "model.so has changed" in printed


def test_a_c_program(start, programs):
    job = start("run", *CLUSTER, "--", programs / "squares").succeeds()
    assert f"the sum is {sum(i * i for i in range(10**6))}\n" in job.stdout


def test_a_failed_call_in_c_fails_the_job_with_its_cause(start, programs):
    job = start("run", *CLUSTER, "--disk", "2MiB", "--", programs / "squares")
    assert job.wait() != 0 and "quota" in job.cause


def test_a_fortran_program_survives_a_killed_machine(start, folder, programs):
    job = start("run", *CLUSTER, "--", programs / "heat")
    job.wait_for_output("step 10:")
    job.signal_machine(settings_of(job.workers()[1])["machine"], signal.SIGKILL)
    job.succeeds()
    assert "restarting it" in job.stderr

    rod = np.arange(200_000) % 1000.0
    for _ in range(200):
        rod = np.convolve(rod, [0.25, 0.5, 0.25], "same")
    assert f"step 200: the hottest cell has {rod.max():.6f}" in job.stdout
    start("export", "even", "rod.npy", *CLUSTER).succeeds()
    np.testing.assert_allclose(np.load(folder / "rod.npy"), rod, rtol=1e-12)


@pytest.mark.parametrize("example", ["squares.c", "heat.f90"])
def test_pkg_config_builds_an_example_as_its_comment_says(folder, shell, example):
    source = pathlib.Path(shutil.copy(EXAMPLES / example, folder)).read_text()
    command = re.search(r"(cc|gfortran) .*? -o (\w+)", source, re.DOTALL)
    shell(command[0].replace("\n!", "\n") + f" && ./{command[2]}", folder)


def test_fortran_accumulates_and_gathers(folder, shell):
    (folder / "check.f90").write_text("""
        use epocharray
        type(c_ptr) :: job, array, sums
        integer(c_int64_t) :: indices(3) = [4, 0, 4]
        integer(c_size_t), parameter :: count = 3
        real(c_double) :: values(count) = [1, 2, 4]
        if (ea_join(job) /= ea_ok) error stop
        if (ea_create(job, ea_text("a"), 5_c_int64_t, 8, ea_text("<f8"), array) /= ea_ok) error stop
        if (ea_accumulate(job, array, ea_sum, sums) /= ea_ok) error stop
        if (ea_add(sums, indices, count, values) /= ea_ok) error stop
        if (ea_sync(job) /= ea_ok) error stop
        if (ea_add(sums, indices, count, values) /= ea_usage_error) error stop
        call ea_close_accumulator(sums)
        if (ea_gather_records(array, indices, count, values) /= ea_ok) error stop
        if (any(values /= [5, 2, 5])) error stop
        call ea_close(array)
        if (ea_leave(job) /= ea_ok) error stop
        end
        """)
    shell("gfortran $(pkg-config --variable=fortran_module epocharray) check.f90 "
          "$(pkg-config --libs epocharray) && ./a.out", folder)


def test_fortran_runs_items_on_all_threads(folder, shell):
    (folder / "check.f90").write_text("""
        module items
          use epocharray
          type(c_ptr) :: job, array
        contains
          recursive integer(c_int) function fill(begin, end, context) bind(c)
            integer(c_int64_t), value :: begin, end
            type(c_ptr), value :: context
            integer(c_int64_t) :: row
            if (ea_thread_index() >= ea_threads(job)) error stop
            fill = ea_put(array, begin, end, [(row, row = begin, end - 1)])
          end function
          recursive integer(c_int) function add(begin, end, context) bind(c)
            integer(c_int64_t), value :: begin, end
            type(c_ptr), value :: context
            integer(c_int64_t) :: found(1)
            add = ea_get(array, begin, end, found)
            if (add == ea_ok) add = ea_reduce_integers(job, ea_text("n"), ea_sum, found, 1_c_size_t)
          end function
          integer(c_int) function body(phase, context) bind(c)
            type(c_ptr), value :: phase, context
            body = ea_for_each_chunk(phase, array, 7_c_int64_t, c_funloc(fill), context)
            if (body == ea_ok) body = ea_for_each(phase, 100_c_int64_t, c_funloc(add), context)
          end function
        end module
        use items
        integer(c_int64_t) :: total(1)
        if (ea_join(job) /= ea_ok) error stop
        if (ea_create(job, ea_text("a"), 100_c_int64_t, 8, ea_text(""), array) /= ea_ok) error stop
        if (ea_run_phase(job, ea_text("add"), c_funloc(body), c_null_ptr) /= ea_ok) error stop
        if (ea_integers(job, ea_text("n"), total, 1_c_size_t) /= ea_ok) error stop
        if (total(1) /= 4950) error stop
        call ea_close(array)
        if (ea_leave(job) /= ea_ok) error stop
        end
        """)
    shell("gfortran $(pkg-config --variable=fortran_module epocharray) check.f90 "
          "$(pkg-config --libs epocharray) && ./a.out", folder)


PARAMETER_PROGRAMS = {
    "c": ("cc $(pkg-config --cflags epocharray)", """
        #include <epocharray/epocharray.h>
        #include <stdio.h>
        int main(void) {
          ea_job* job;
          char value[16];
          if (!fgets(value, sizeof value, fopen("settings", "r")) || ea_join(&job)) return 3;
          ea_parameter(job, "mass", value);  /* Its status is not looked at. */
          if (ea_sync(job)) return ea_fail(job, ea_last_error()), 1;
          return ea_leave(job);
        }
        """),
    "f90": ("gfortran $(pkg-config --variable=fortran_module epocharray)", """
        use epocharray
        type(c_ptr) :: job
        character(16) :: value
        open(9, file="settings")
        read(9, *) value
        if (ea_join(job) /= ea_ok) error stop
        if (ea_parameter(job, ea_text("mass"), ea_text(value)) /= ea_ok) then
          if (ea_fail(job, ea_text(ea_last_error())) == ea_ok) stop 1
        end if
        if (ea_sync(job) /= ea_ok) error stop
        if (ea_leave(job) /= ea_ok) error stop
        end
        """)}


@pytest.mark.parametrize("suffix", PARAMETER_PROGRAMS)
def test_a_resume_with_another_parameter_is_refused(start, folder, prefix, shell, suffix):
    compiler, source = PARAMETER_PROGRAMS[suffix]
    (folder / f"check.{suffix}").write_text(source)
    shell(f"{compiler} check.{suffix} $(pkg-config --libs epocharray)", folder)

    def run_with(mass, *options):
        (folder / "settings").write_text(mass)
        libraries = next(prefix.rglob("pkgconfig")).parent
        return start("run", *CLUSTER, *options, "--", "./a.out",
                     env={"LD_LIBRARY_PATH": str(libraries)})

    run_with("1.5").succeeds()
    refused = run_with("2.5", "--resume")
    assert refused.wait() != 0 and re.search(r"'mass' is 2\.5 here.* has 1\.5", refused.cause)
    run_with("1.5", "--resume").succeeds()


def test_fortran_scatters_and_cancels_a_write(folder, shell):
    (folder / "check.f90").write_text("""
        use epocharray
        type(c_ptr) :: job, array, checkout, data
        integer(c_int64_t), parameter :: first = 0, count = 3
        integer(c_int), pointer :: view(:)
        integer(c_int) :: values(count) = [1, 2, 3]
        integer(c_int64_t) :: indices(count) = [2, 0, 1]
        if (ea_join(job) /= ea_ok) error stop
        if (ea_create(job, ea_text("a"), count, 4, ea_text("<i4"), array) /= ea_ok) error stop
        if (ea_scatter(array, indices, 3_c_size_t, values) /= ea_ok) error stop
        if (ea_check_out(array, first, count, ea_overwrite, checkout, data) /= ea_ok) error stop
        call c_f_pointer(data, view, [count])
        view = 7
        call ea_cancel(checkout)
        if (ea_sync(job) /= ea_ok) error stop
        if (ea_get(array, first, count, values) /= ea_ok) error stop
        print "(3i2)", values
        if (ea_leave(job) /= ea_ok) error stop
        end
    """)
    assert " 2 3 1" in shell("gfortran $(pkg-config --variable=fortran_module epocharray) check.f90 "
                             "$(pkg-config --libs epocharray) && ./a.out", folder)


def test_the_installed_headers_need_nothing_else(folder, shell, prefix):
    headers = list(prefix.glob("include/**/*.h*"))
    (folder / "all.cc").write_text("".join(f'#include "{path}"\n' for path in headers))
    needed = shell("g++ -std=c++20 -fsyntax-only -H all.cc $(pkg-config --cflags epocharray) 2>&1",
                   folder)
    assert len(headers) > 20 and not re.search("absl|boost|fmt/|hdf5|fitsio", needed)


def test_the_library_has_all_that_the_inline_functions_call(folder, shell):
    (folder / "all.cc").write_text("#include <epocharray/epocharray.hpp>\n"
                                   "template class epocharray::Array<double>;\n"
                                   "template class epocharray::Checkout<double>;\n"
                                   "int main() {}\n")
    shell("g++ -std=c++20 -fkeep-inline-functions all.cc $(pkg-config --cflags --libs epocharray)",
          folder)


def test_the_library_has_what_only_users_call(folder, shell):
    """Nothing in the library itself refers to these."""
    (folder / "check.cc").write_text("""
        #include <trees/generate.h>
        #include <trees/gravity/direct.h>
        #include <trees/memory_tree.h>
        using namespace epocharray::trees;
        int main() {
          Point points[2];
          Generator(Distribution::uniform, 2, 1).fill(0, points);
          gravity::DirectSum sum(points, 0);
          sum.add(MemoryTree(points, {}).points());
          return sum.sums()[0] == 0;
        }""")
    shell("g++ -std=c++20 check.cc $(pkg-config --cflags --libs epocharray) && ./a.out", folder)


@pytest.mark.skipif(" fma " not in pathlib.Path("/proc/cpuinfo").read_text(), reason="no FMA here")
def test_a_users_compiler_does_not_fuse_the_arithmetic_of_points(folder, shell):
    (folder / "check.cc").write_text("""
        #include <trees/point.h>
        #include <random>
        using namespace epocharray::trees;
        int main() {
          std::mt19937 random;
          std::uniform_real_distribution<double> uniform;
          for (int i = 0; i < 1000; ++i) {
            const Position a{}, b{uniform(random), uniform(random), uniform(random)};
            const volatile double x = b[0] * b[0], y = b[1] * b[1], z = b[2] * b[2];
            if (squared_distance(a, b) != x + y + z || squared_gap({a, a}, {b, b}) != x + y + z) return 1;
          }
        }""")
    assert "-ffp-contract=off" in shell("pkg-config --cflags epocharray", folder)
    shell("g++ -std=c++20 -O3 -mfma check.cc $(pkg-config --cflags-only-I epocharray) && ./a.out", folder)


def test_the_library_shows_only_its_interfaces_and_fortran_has_all_of_c(folder, shell, prefix):
    symbols = shell(f"nm -DC --defined-only -j {next(prefix.rglob('libepocharray.so'))}", folder)
    declared = set(re.findall(r"\b(ea_\w+)\(", (ROOT / "include/epocharray/epocharray.h").read_text()))
    assert set(re.findall(r"^ea_\w+$", symbols, re.MULTILINE)) == declared
    assert not re.search(r"^(epocharray::(Worker|Cache|wire)|boost|absl|google)", symbols, re.MULTILINE)
    module = (ROOT / "include/epocharray/epocharray.f90").read_text()
    assert declared <= set(re.findall(r"\b(ea_\w+)\(", module))


SYSTEM_LIBRARIES = {"ld-linux", "linux-vdso", "libc", "libm", "libgcc_s", "libstdc++", "libgfortran",
                    "libquadmath"}
CORE_LIBRARIES = {"libepocharray", "libabsl", "libcrypto", "libfmt", "libisal", "libprotobuf-lite",
                  "libssl", "liburing"}


def loaded_by(shell, program):
    """The names of the shared libraries, less the system's. Abseil's many count as one."""
    names = re.findall(r"^\s*(?:\S*/)?(libabsl|ld-linux|[^.\s]+)", shell(f"ldd {program}", ROOT), re.MULTILINE)
    return set(names) - SYSTEM_LIBRARIES


def test_a_program_that_uses_only_the_array_loads_only_the_core(folder, shell, programs):
    flags = "$(pkg-config --cflags --libs epocharray)"
    shell(f"g++ -std=c++20 -Wl,--no-as-needed {ROOT}/examples/drift.cc {flags} -o drift", folder)
    for program in (folder / "drift", programs / "squares", programs / "heat"):
        assert loaded_by(shell, program) == CORE_LIBRARIES, program
    assert "libcfitsio" in loaded_by(shell, programs / "close_pairs")


def test_a_rule_of_ones_own_counts_pairs_in_the_headers_box(start, folder, programs):
    with open(folder / "box.csv", "w") as file:
        file.write('# epocharray: {"box":[100,100,100]}\nx,y,z\n1,5,5\n99,5,5\n50,50,50\n')
    job = start("run", *CLUSTER, "--", programs / "close_pairs", "box.csv", 3).succeeds()
    assert "1 close pairs" in job.stdout


def test_a_shuffle_needs_neither_trees_nor_file_formats(start, shell, programs):
    assert loaded_by(shell, programs / "histogram") == CORE_LIBRARIES | {"libepocharray_dataflow"}
    job = start("run", *CLUSTER, "--", programs / "histogram").succeeds()
    assert f"the commonest key occurs {np.bincount(np.arange(10**6) ** 2 % 1000).max()} times" in job.stdout


@pytest.mark.parametrize("shape", ["clumps", "lattice"])
def test_the_spanning_tree_is_the_shortest(folder, shell, programs, shape):
    """In a plane it lies among Delaunay's edges. A doubled lattice has ties everywhere."""
    random = np.random.default_rng(1)
    if shape == "clumps":
        points = random.choice(random.random((30, 2)), 70_000) + random.normal(0, 0.01, (70_000, 2))
        starts, others = Delaunay(points).vertex_neighbor_vertices
        lengths = np.linalg.norm(points.repeat(np.diff(starts), axis=0) - points[others], axis=1)
        shortest = minimum_spanning_tree(csr_matrix((lengths, others, starts))).sum()
    else:
        points = random.permutation(np.mgrid[:12.0, :12, :12].reshape(3, -1).T.repeat(2, axis=0))
        shortest = 12**3 - 1
    np.save(folder / "points.npy", points)
    shell(f"epocharray run --workers 2 --threads 1 --cache 16MiB --dir store -- "
          f"{programs}/spanning_tree points.npy edges.npy", folder)
    edges = np.load(folder / "edges.npy")
    ends = edges["row"].astype(int), edges["other_row"].astype(int)
    assert np.allclose(edges["length"], np.linalg.norm(points[ends[0]] - points[ends[1]], axis=1))
    assert connected_components(csr_matrix((np.ones(len(edges)), ends), (len(points),) * 2))[0] == 1
    assert np.count_nonzero(ends[0] != ends[1]) == len(points) - 1
    assert edges["length"].sum() == pytest.approx(shortest, rel=1e-11)


def test_python_loads_the_file_formats_only_when_it_uses_a_file(folder, shell):
    (folder / "check.py").write_text("""if True:
        import epocharray as ea
        loaded = lambda: {name for name in ("hdf5", "cfitsio") if name in open("/proc/self/maps").read()}
        job = ea.join()
        x = job.array("x", shape=(10,), dtype="f8")
        job.array("dropped", shape=(1,), dtype="f8").drop()
        job.phase("fill", lambda phase: x.__setitem__(slice(None), 1.0))
        assert not loaded()
        ea.export(x, "x.h5")
        assert loaded() == {"hdf5", "cfitsio"}
        """)
    shell("python3 check.py", folder)


@pytest.mark.parametrize("page", ["python", "files", "searches", "tutorial", "operations",
                                  "reference", "derived", "reading", "meshes"])
def test_the_examples_of_a_page(folder, shell, page):
    """A block whose first line is a comment with a file's name becomes that file. A block of `sh`
    is run, and a block of `text` holds lines that it printed. One of `cpp` quotes an example."""
    shutil.copytree(EXAMPLES, folder / "examples" / "installed")
    quotable = "".join(path.read_text() for path in EXAMPLES.iterdir()).split()
    printed = None
    for language, block in re.findall(r"^```(\w+)\n(.*?)^```", (ROOT / f"docs/{page}.md").read_text(),
                                      re.DOTALL | re.MULTILINE):
        if language == "sh":
            if ".parquet" in block and not (BUILD / "bin/epocharray-parquet").exists():
                pytest.skip("the rest of the page needs a build with Arrow")
            printed = shell(block, folder)
        elif language == "text":
            assert all(line in printed for line in block.splitlines()), printed
        elif language == "cpp":
            assert " ".join(block.split()) in " ".join(quotable)
        else:
            (folder / re.match(r"# (\S+\.py)\n", block)[1]).write_text(block)
    assert printed is not None


def test_the_outside_check_builds_and_its_judge_can_fail(shell, folder):
    """It shares no code with the other tests, and runs for too long to be among them."""
    outside = ROOT / "tests" / "outside"
    shell(f"g++ -std=c++20 -pthread {outside}/*.cc $(pkg-config --cflags --libs epocharray) -lz",
          folder)
    shell(f"python3 -m pytest -p no:cacheprovider {outside}/test_judge.py", folder)


def test_fortran_is_aborted_before_each_call(folder, shell):
    shell("gfortran $(pkg-config --variable=fortran_module epocharray) "
          f"{pathlib.Path(__file__).with_name('aborts.f90')} "
          "$(pkg-config --libs epocharray) && ./a.out", folder)
