"""The arrays that a science call must not replace."""
from test_libraries import alone  # noqa: F401


def test_a_search_does_not_replace_its_input(alone):  # noqa: F811
    alone("""
        points = np.random.default_rng(1).random((50, 3))
        for name, search in {
                "stars": lambda x: ea.knn(job, x, output="stars"),
                "neighbours": lambda x: ea.knn(job, points, reference=x),
                "matches": lambda x: ea.match(job, x, radius=0.1),
                "bins": lambda x: ea.pairs(job, x, [0, 1], output="bins"),
                "fof.groups": lambda x: ea.fof(job, x, 0.1)}.items():
            array = job.array(name, points.shape)
            job.phase("fill", lambda _: array.__setitem__(slice(None), points))
            with pytest.raises(ea.UsageError, match="replace this input"):
                search(array)
            job.phase("check", lambda _: np.testing.assert_array_equal(job[name][:], points))
        with pytest.raises(ea.UsageError, match="replace this input"):
            ea.knn(job, ea.tree(job, points, "tree"), output="tree")
        """)


def test_nbody_may_replace_its_bodies_but_not_earlier_snapshots(alone):  # noqa: F811
    alone("""
        def snapshot():
            return job.phase("read", lambda phase: phase.sum(
                "x", job["run_000001"][:]["position"][0, 0]))["x"]

        options = dict(dt=0.1, output="run", snapshot_every=1)
        ea.nbody(job, np.eye(3), mass=1, velocity=0, **options)
        first = snapshot()
        with pytest.raises(ea.UsageError, match="run_000001.*`overwrite=True`"):
            ea.nbody(job, job["run"], **options)
        assert snapshot() == first
        ea.nbody(job, job["run"], overwrite=True, **options)
        assert snapshot() != first
        """)


def test_the_groups_of_fof_replace_only_earlier_groups(alone, folder):  # noqa: F811
    alone(f"""
        import pathlib
        points = np.random.default_rng(1).random((50, 3))
        job.phase("make", lambda _: job.array("mine.groups", 5))
        for suffix in "csv", "fits", "npy":
            for _ in range(2):
                ea.fof(job, points, 0.1, output="{folder}/h." + suffix)
                ea.fof(job, points, 0.1, output="haloes")
        pathlib.Path("{folder}/h.groups.csv").write_text("name,z")
        for output in "mine", "{folder}/h.csv":
            with pytest.raises(ea.UsageError, match="would replace it"):
                ea.fof(job, points, 0.1, output=output)
        assert job["mine.groups"].shape == (5,)
        """)
