"""What `fof`, `pairs` and `match` must answer, according to SciPy."""
import numpy as np
from numpy.testing import assert_allclose, assert_array_equal
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components
from scipy.spatial import cKDTree

POINTS_PER_QUERY = 20_000


def close_pairs(points, references, radius, box=None):
    """Yields (rows, reference rows, distances), for a part of the points at a time."""
    tree = cKDTree(references, boxsize=box)
    order = cKDTree(points).indices
    for first in range(0, len(points), POINTS_PER_QUERY):
        rows = order[first:first + POINTS_PER_QUERY]
        found = cKDTree(points[rows], boxsize=box).sparse_distance_matrix(tree, radius, output_type="ndarray")
        yield rows[found["i"]], found["j"], found["v"]


def groups(points, link, box=None, min_members=1):
    """Each point's group: largest first, and then by the lowest row."""
    count = len(points)
    label = np.arange(count)
    for rows, others, _ in close_pairs(points, points, link, box):
        a, b = label[rows[rows > others]], label[others[rows > others]]
        a, b = a[a != b], b[a != b]
        graph = coo_matrix((np.ones(len(a), bool), (a, b)), shape=(count, count))
        label = connected_components(graph, directed=False)[1][label]
    _, first_row, label, members = np.unique(label, return_index=True, return_inverse=True, return_counts=True)
    number = np.argsort(np.lexsort((first_row, -members)))
    return np.where(members >= min_members, number, -1)[label]


def assert_catalogue(catalogue, group, points, mass, velocity, box=None):
    """In a box, no group may be longer than half of it."""
    points, mass, velocity, group = (column[group >= 0] for column in (points, mass, velocity, group))
    total = np.bincount(group, mass)

    def mean(values):
        return np.transpose([np.bincount(group, mass * column) / total for column in values.T.astype(float)])

    def nearest(offsets):
        return offsets if box is None else offsets - np.round(offsets / box) * box

    assert_array_equal(catalogue["members"], np.bincount(group))
    assert_allclose(catalogue["mass"], total, rtol=1e-10)
    assert_allclose(catalogue["velocity"], mean(velocity), rtol=1e-7, atol=1e-10 * np.abs(velocity).max())
    anchor = points[np.unique(group, return_index=True)[1]]
    centre = anchor + mean(nearest(points - anchor[group]))
    assert_allclose(nearest(catalogue["centre"] - centre), 0, atol=1e-10)
    assert box is None or ((catalogue["centre"] >= 0) & (catalogue["centre"] < box)).all()


def pair_counts(points, edges, references=None, box=None, weights=None):
    """`weights` are those of the points, or a pair of such arrays."""
    tree = cKDTree(points, boxsize=box)
    other = tree if references is None else cKDTree(references, boxsize=box)
    below = tree.count_neighbors(other, np.nextafter(edges, 0), weights=weights)
    if references is None:
        below = below - (len(points) if weights is None else np.sum(weights**2))
        below = below // 2 if weights is None else below / 2
    return np.diff(np.where(np.asarray(edges) > 0, below, 0))


def assert_matches(found, points, references, radius, box=None):
    """Without references, each pair once."""
    parts = close_pairs(points, points if references is None else references, radius, box)
    rows, others, distances = map(np.concatenate, zip(*parts))
    if references is None:
        rows, others, distances = (column[rows < others] for column in (rows, others, distances))
    assert len(rows) > 0
    assert_array_equal(np.lexsort((found["distance"], found["row"])), np.arange(len(rows)))
    ours, theirs = np.lexsort((found["reference_row"], found["row"])), np.lexsort((others, rows))
    assert_array_equal(found["row"][ours], rows[theirs])
    assert_array_equal(found["reference_row"][ours], others[theirs])
    assert_array_equal(found["distance"][ours], distances[theirs])
