"""Reads, copies, maps and packs the files of the working directory with Python's standard library."""

import hashlib
import mmap
import os
import shutil
import zipfile

shutil.copy2("data.bin", "copy.bin")
print(os.stat("copy.bin").st_mtime_ns, os.path.getsize("copy.bin"))
shutil.copytree("tree", "copied_tree", symlinks=True)
with open("text.txt", "rb") as text, mmap.mmap(text.fileno(), 0, access=mmap.ACCESS_READ) as mapping:
    print(hashlib.sha256(mapping).hexdigest())
with zipfile.ZipFile("packed.zip", "w") as archive:
    archive.write("database.db")
shutil.unpack_archive("packed.zip", "unpacked")
os.replace("copy.bin", "tree/first.bin")
shutil.rmtree("tree/nested")
