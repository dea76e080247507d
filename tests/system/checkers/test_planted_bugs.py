"""tests/sim/plant_bugs.py takes too long for CI, so nothing else notices when a refactoring outdates its patterns."""

import runpy
from pathlib import Path

REPOSITORY = Path(__file__).parents[3]


def test_each_planted_bug_matches_the_source():
    bugs = runpy.run_path(str(REPOSITORY / "tests/sim/plant_bugs.py"))["BUGS"]
    assert bugs
    outdated = [name for name, (path, text, _) in bugs.items() if text not in (REPOSITORY / "src" / path).read_text()]
    assert outdated == []
