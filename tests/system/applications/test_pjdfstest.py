"""The POSIX conformance suite pjdfstest, if `--pjdfstest` names a built checkout."""

import re
import subprocess
import tempfile

import pytest

from support.marks import requires_root
from support.waiting import map_in_parallel


@requires_root
@pytest.mark.timeout(900)
def test_pjdfstest(request, shared_cluster):
    checkout = request.config.getoption("pjdfstest")
    if checkout is None:
        pytest.skip("needs --pjdfstest")
    script_directory = checkout.resolve() / "tests"

    def run_script(script):
        directory = tempfile.mkdtemp(dir=shared_cluster.mounts[0])
        subprocess.run(["chmod", "755", directory], check=True)
        return subprocess.run(["sh", script], cwd=directory, capture_output=True, text=True, errors="replace").stdout

    scripts = sorted(script_directory.rglob("*.t"))
    assert scripts, f"{script_directory} holds no script"
    failures, passed_count = [], 0
    for script, output in zip(scripts, map_in_parallel(run_script, scripts, thread_count=4), strict=True):
        name = str(script.relative_to(script_directory))
        checks = re.findall(r"^((?:not )?ok) (\d+)(.*)", output, re.MULTILINE)
        assert f"1..{len(checks)}\n" in output, f"{name} did not finish: {output[-1000:]}"
        for verdict, number, detail in checks:
            passed_count += verdict == "ok"
            if verdict != "ok" and "# TODO" not in detail:
                failures.append(f"{name} {number}{detail[:200]}")
    print(f"{passed_count} checks of {len(scripts)} scripts passed")
    assert not failures, "\n".join(failures)
