"""A module that imports these fixtures runs its tests on a cluster with an archive back end."""

import pytest

from support.backends import attach_backend

on_each_backend = pytest.mark.parametrize("backend", ["command", "minio"], indirect=True)


@pytest.fixture(name="backend")
def provide_backend(request, stopped_cluster):
    with attach_backend(stopped_cluster, getattr(request, "param", "command")) as backend:
        yield backend


@pytest.fixture(name="cluster")
def start_cluster_with_backend(stopped_cluster, backend):
    stopped_cluster.start_all()
    return stopped_cluster
