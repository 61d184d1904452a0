import shutil

import pytest


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    """Each case works in a folder of its own, which goes when it ends."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    yield
    shutil.rmtree(tmp_path, ignore_errors=True)
