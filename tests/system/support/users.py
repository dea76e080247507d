"""Calls under another identity."""

import concurrent.futures
import dataclasses
import multiprocessing
import os


@dataclasses.dataclass(frozen=True)
class User:
    uid: int
    gid: int
    groups: tuple[int, ...] = ()

    def assume_identity(self):
        os.setgroups(self.groups)
        os.setgid(self.gid)
        os.setuid(self.uid)

    def call(self, function, *arguments):
        """Calls a picklable `function` in a child process. Returns its result or raises its exception."""
        context = multiprocessing.get_context("fork")
        with concurrent.futures.ProcessPoolExecutor(1, context, self.assume_identity) as executor:
            return executor.submit(function, *arguments).result()


ROOT = User(0, 0)
OWNER = User(60001, 60001)
GROUP_MEMBER = User(60002, 60002, groups=(OWNER.gid,))
OTHER_USER = User(60003, 60003)
