"""Trees of files whose names and contents follow from their index."""

import dataclasses
import hashlib
import multiprocessing
import random
from collections.abc import Iterable
from pathlib import Path

from systems import check_equal

PROCESS_COUNT = 32
DIRECTORY_FANOUT = 10


@dataclasses.dataclass(frozen=True)
class Tree:
    file_count: int
    file_size: int
    files_per_directory: int = 100
    seed: int = dataclasses.field(default_factory=lambda: random.getrandbits(64))

    def get_relative_path(self, index: int) -> str:
        group, directory = divmod(index // self.files_per_directory, DIRECTORY_FANOUT)
        return f"g{group:04}/d{directory}/f{index:08}.nc"

    def compute_content(self, index: int) -> bytes:
        return hashlib.shake_128(f"{self.seed}-{index}".encode()).digest(self.file_size)

    def create_files(self, roots: list[Path]) -> None:
        """Writes the tree in parallel. `roots` are the paths of one directory on different mounts."""
        starts = range(0, self.file_count, self.files_per_directory)
        for start in starts:
            (roots[0] / self.get_relative_path(start)).parent.mkdir(parents=True)
        with multiprocessing.Pool(PROCESS_COUNT) as pool:
            jobs = [(roots[index % len(roots)], start) for index, start in enumerate(starts)]
            pool.starmap(self._fill_directory, jobs, chunksize=1)

    def check_files(self, root: Path, indexes: Iterable[int]) -> None:
        with multiprocessing.Pool(PROCESS_COUNT) as pool:
            pool.starmap(self.check_file, [(root, index) for index in indexes])

    def check_file(self, root: Path, index: int) -> None:
        path = root / self.get_relative_path(index)
        check_equal(f"the content of {path}", path.read_bytes(), self.compute_content(index))

    def _fill_directory(self, root: Path, start: int) -> None:
        for index in range(start, min(start + self.files_per_directory, self.file_count)):
            with (root / self.get_relative_path(index)).open("xb", buffering=0) as file:
                if self.file_size > 0:
                    file.write(self.compute_content(index))
